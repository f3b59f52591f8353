#include "supervisor/thread_sample.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <mutex>
#include <thread>

namespace pagepool {
namespace {

// Returns the state in which a thread sleeps in `block`.
template <typename Block, typename Unblock>
ThreadState sample_blocked_thread(const Block& block, const Unblock& unblock) {
  std::atomic<int> thread_id = 0;
  const std::jthread thread([&] {
    thread_id = ::gettid();
    block();
  });
  ThreadState state = ThreadState::kRunnable;
  while (state == ThreadState::kRunnable || state == ThreadState::kPageFault) {
    if (thread_id != 0) state = sample_thread(thread_id).state;
  }
  unblock();
  return state;
}

TEST(ThreadSampleTest, WaitForTheMutexOfARunnableThreadIsALockWait) {
  std::mutex mutex;
  mutex.lock();
  EXPECT_EQ(
      sample_blocked_thread([&] { const std::lock_guard lock(mutex); }, [&] { mutex.unlock(); }),
      ThreadState::kLockWait);
}

TEST(ThreadSampleTest, OtherSleepBesideARunnableThreadIsNoLockWait) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  char byte = 0;
  EXPECT_EQ(sample_blocked_thread([&] { EXPECT_EQ(::read(ends[0], &byte, 1), 0); },
                                  [&] { ::close(ends[1]); }),
            ThreadState::kSleeping);
  ::close(ends[0]);
}

}  // namespace
}  // namespace pagepool
