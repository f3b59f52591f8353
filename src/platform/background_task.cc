#include "platform/background_task.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

namespace pagepool {
namespace {

// More than the tasks of one service that can wait for a lock or a slow disk at the same time.
constexpr int kReservedThreadCount = 12;

class TaskQueue {
 public:
  void add_task(std::function<void()> function) {
    const std::lock_guard lock(mutex_);
    functions_.push_back(std::move(function));
    condition_.notify_one();
  }

  [[noreturn]] void run_tasks() {
    while (true) take_task()();
  }

 private:
  std::function<void()> take_task() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return !functions_.empty(); });
    std::function<void()> function = std::move(functions_.front());
    functions_.pop_front();
    return function;
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> functions_;
};

TaskQueue* reserved_queue = nullptr;  // Its threads own it.

}  // namespace

Status start_thread(std::function<void()> function) {
  try {
    std::thread(std::move(function)).detach();
  } catch (const std::system_error& error) {
    Status status = make_system_error(
        error.code().value(), "cannot start a thread (limits: ulimit -u, pids.max, memory)");
    // EAGAIN would become kBusy, to which a volume operation reacts by forcing checkpoints.
    status.error().code = ErrorCode::kResourceExhausted;
    return status;
  }
  return {};
}

void reserve_task_threads() {
  if (reserved_queue != nullptr) return;
  const auto queue = std::make_shared<TaskQueue>();
  for (int count = 0; count < kReservedThreadCount && start_thread([queue] { queue->run_tasks(); });
       ++count) {
    reserved_queue = queue.get();
  }
}

Status start_task_thread(std::function<void()> function) {
  Status started = start_thread(function);
  if (started || reserved_queue == nullptr) return started;
  reserved_queue->add_task(std::move(function));
  return {};
}

}  // namespace pagepool
