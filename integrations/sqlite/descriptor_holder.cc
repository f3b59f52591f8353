#include "sqlite/descriptor_holder.h"

#include <unistd.h>

#include <cerrno>
#include <climits>
#include <csignal>
#include <system_error>

namespace pagepool::sqlite {
namespace {

void wait_for_semaphore(sem_t& semaphore) {
  while (::sem_wait(&semaphore) != 0 && errno == EINTR) {
  }
}

}  // namespace

DescriptorHolder::DescriptorHolder(int descriptor)
    : descriptor_(static_cast<unsigned>(descriptor)) {
  ::sem_init(&started_, /*pshared=*/0, 0);
  ::sem_init(&stop_request_, /*pshared=*/0, 0);
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const int create_errno = ::pthread_create(&thread_, nullptr, run_thread, this);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (create_errno != 0) {
    throw std::system_error(create_errno, std::generic_category(),
                            "cannot start the thread that holds the lock descriptor");
  }
  wait_for_semaphore(started_);
  if (unshare_errno_ == 0) return;
  ::pthread_join(thread_, nullptr);
  throw std::system_error(unshare_errno_, std::generic_category(),
                          "close_range cannot unshare the lock descriptor");
}

DescriptorHolder::~DescriptorHolder() {
  ::sem_post(&stop_request_);
  ::pthread_join(thread_, nullptr);
}

// The POSIX locks of ordinary files belong to the process's table, so closing a copy keeps them.
void* DescriptorHolder::run_thread(void* argument) {
  auto& holder = *static_cast<DescriptorHolder*>(argument);
  if (::close_range(holder.descriptor_ + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) != 0) {
    holder.unshare_errno_ = errno;
    ::sem_post(&holder.started_);
    return nullptr;
  }
  if (holder.descriptor_ > 0) ::close_range(0, holder.descriptor_ - 1, 0);
  ::sem_post(&holder.started_);
  wait_for_semaphore(holder.stop_request_);
  // pthread_join() can return before the kernel has closed the thread's table.
  ::close_range(0, UINT_MAX, 0);
  return nullptr;
}

}  // namespace pagepool::sqlite
