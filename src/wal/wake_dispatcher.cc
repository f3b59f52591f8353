#include "wal/wake_dispatcher.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <vector>

#include "platform/background_task.h"
#include "platform/memory_limits.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxThreadCount = 4;
// Passing work to a thread costs one wake-up, which this many queued wake-ups repay.
constexpr std::size_t kWakesPerThread = 3;
// This many wake-ups end before a thread would have been scheduled.
constexpr std::size_t kMaxDirectWakeCount = 8;

using Signal = Atomic<std::uint32_t>;

}  // namespace

struct WakeDispatcher::Queue {
  // Resumes one more thread if the running ones have enough to do. Unlocks `lock`.
  void recruit_thread(std::unique_lock<std::mutex>& lock) {
    const std::size_t running_count = thread_count - idle_threads.size();
    Signal* signal = nullptr;
    if (!idle_threads.empty() && slot_indexes.size() >= (running_count + 1) * kWakesPerThread) {
      signal = idle_threads.back();
      idle_threads.pop_back();
    }
    lock.unlock();
    if (signal == nullptr) return;
    signal->store(1);
    wake_futex(*signal);
  }

  // Wakes slots until the queue is empty, and returns with `lock` held.
  void drain_queue(std::unique_lock<std::mutex>& lock) {
    while (!slot_indexes.empty()) {
      const SlotIndex slot_index = slot_indexes.front();
      slot_indexes.pop_front();
      recruit_thread(lock);
      waker.wake_slot(slot_index);
      lock.lock();
    }
  }

  [[noreturn]] void run_thread() {
    Signal signal{};
    std::unique_lock lock(mutex);
    ++thread_count;
    while (true) {
      drain_queue(lock);
      idle_threads.push_back(&signal);
      lock.unlock();
      while (signal.exchange(0) == 0) wait_on_futex(signal, 0, Duration::max());
      lock.lock();
    }
  }

  Waker& waker;
  std::mutex mutex;  // Guards the rest.
  std::deque<SlotIndex> slot_indexes;
  std::vector<Signal*> idle_threads;
  std::size_t thread_count = 0;
};

WakeDispatcher::WakeDispatcher(const SharedState& shared, Waker& waker)
    : shared_(shared), queue_(new Queue{waker}) {
  for (std::uint32_t count = std::min(count_usable_cpus() / 2, kMaxThreadCount); count != 0;
       --count) {
    if (!start_thread([queue = queue_] { queue->run_thread(); })) break;
  }
}

void WakeDispatcher::wake_slots(std::span<const SlotIndex> slot_indexes) {
  std::unique_lock lock(queue_->mutex);
  for (const SlotIndex slot_index : slot_indexes) {
    if (slot_indexes.size() <= kMaxDirectWakeCount ||
        shared_.slots[slot_index].waiter.mode.load() == WaitMode::kAwake) {
      queue_->waker.wake_slot(slot_index);
    } else {
      queue_->slot_indexes.push_back(slot_index);
    }
  }
  if (queue_->idle_threads.size() != queue_->thread_count) return;
  queue_->recruit_thread(lock);
  lock.lock();
  if (queue_->idle_threads.size() == queue_->thread_count) queue_->drain_queue(lock);
}

}  // namespace pagepool
