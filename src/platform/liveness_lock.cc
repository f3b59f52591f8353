#include "platform/liveness_lock.h"

#include "base/check.h"

namespace pagepool {

void LivenessLock::acquire() {
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(&mutex_, &attributes);
  ::pthread_mutexattr_destroy(&attributes);
  const int return_code = ::pthread_mutex_lock(&mutex_);
  PAGEPOOL_CHECK(return_code == 0, "pthread_mutex_lock: errno={}", return_code);
}

bool LivenessLock::release() { return ::pthread_mutex_unlock(&mutex_) == 0; }

}  // namespace pagepool
