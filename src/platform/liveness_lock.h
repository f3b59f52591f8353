#pragma once

#include <linux/futex.h>
#include <pthread.h>

#include "base/result.h"
#include "platform/atomic.h"

namespace pagepool {

// A robust mutex in shared memory that one thread holds for as long as it lives. Nobody waits for
// it. The kernel releases it when that thread exits, calls execve or is killed: after its last
// system call has returned, but without waiting for its asynchronous I/O. fork() does not pass it
// to the child. The memory must stay mapped while the lock is held.
class LivenessLock {
 public:
  // Initializes the lock and acquires it. No live thread may hold it.
  void acquire();

  // For the holder. Replaces its thread's robust list with one in shared memory, which the OOM
  // reaper does not free. The kernel then releases no other robust mutex of that thread.
  Status protect_from_reaper();

  // Returns false, and changes nothing, if the calling thread is not the holder.
  bool release();

  // Call it once the holder's process has exited. The kernel skips the lock if the OOM reaper has
  // freed the thread's robust list, or if the thread locked 2,048 other robust mutexes later.
  void release_after_exit() {
    __atomic_store_n(&mutex_.__data.__lock, FUTEX_OWNER_DIED, __ATOMIC_SEQ_CST);
  }

  [[nodiscard]] bool is_held() const { return get_holder_thread_id() != 0; }

  // Returns 0 if the lock is not held.
  [[nodiscard]] int get_holder_thread_id() const {
    reach_preemption_point();
    std::atomic_thread_fence(std::memory_order_acquire);
    return __atomic_load_n(&mutex_.__data.__lock, __ATOMIC_SEQ_CST) & FUTEX_TID_MASK;
  }

 private:
  pthread_mutex_t mutex_;
};

}  // namespace pagepool
