#pragma once

#include <pthread.h>
#include <semaphore.h>

namespace pagepool::sqlite {

// Keeps an open file description, and so its locks, whatever descriptors the application closes.
// It is a sleeping thread that blocks all signals and has a descriptor table of its own, so it ends
// at exit() and at exec. A child of fork() lacks the thread, and must leak the object.
class DescriptorHolder {
 public:
  // Throws if the thread cannot be started, or cannot leave the process's table.
  explicit DescriptorHolder(int descriptor);
  DescriptorHolder(const DescriptorHolder&) = delete;
  DescriptorHolder& operator=(const DescriptorHolder&) = delete;
  ~DescriptorHolder();

 private:
  static void* run_thread(void* argument);

  unsigned descriptor_;
  int unshare_errno_ = 0;
  sem_t started_{};
  sem_t stop_request_{};
  pthread_t thread_{};
};

}  // namespace pagepool::sqlite
