#include "platform/liveness_lock.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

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

Status LivenessLock::protect_from_reaper() {
  struct RobustList {
    robust_list_head head;
    robust_list entry;
  };
  void* memory = ::mmap(nullptr, sizeof(RobustList), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, /*fd=*/-1, /*offset=*/0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map a robust list");
  auto& [head, entry] = *static_cast<RobustList*>(memory);
  head.list.next = &entry;
  entry.next = &head.list;
  head.futex_offset = reinterpret_cast<std::intptr_t>(&mutex_.__data.__lock) -
                      reinterpret_cast<std::intptr_t>(&entry);
  if (::syscall(SYS_set_robust_list, &head, sizeof(head)) != 0)
    return make_system_error(errno, "set_robust_list");
  return {};
}

bool LivenessLock::release() { return ::pthread_mutex_unlock(&mutex_) == 0; }

}  // namespace pagepool
