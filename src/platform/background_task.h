#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/result.h"
#include "platform/atomic.h"

namespace pagepool {

// Runs `function` on a new detached thread of this process.
Status start_thread(std::function<void()> function);

// Starts the threads for start_task_thread(), as many as it can. The process must not fork later.
void reserve_task_threads();
// Like start_thread(), for a function that ends. At a thread limit it gets a reserved thread.
Status start_task_thread(std::function<void()> function);

// Runs a blocking function on its own thread, so that the main thread keeps arriving at barriers
// and dies at once when killed. The function must not write shared state: the process can be
// replaced while it still runs.
class BackgroundTask {
 public:
  // `on_completion` runs on the task's thread once the result is available. Whatever the two
  // functions refer to must outlive the task.
  void start(std::function<Status()> function, std::function<void()> on_completion) {
    state_ = std::make_shared<State>();
    Status started = start_task_thread(
        [state = state_, function = std::move(function), notify = std::move(on_completion)] {
          state->finish(function());
          notify();
        });
    if (!started) state_->finish(std::move(started));
  }

  // Whether a task was started and its result has not been taken.
  [[nodiscard]] bool is_pending() const { return state_ != nullptr; }

  // Returns the result once, after the function has returned.
  [[nodiscard]] std::optional<Status> take_result() {
    if (!state_ || !state_->is_finished.load()) return std::nullopt;
    return std::move(std::exchange(state_, nullptr)->result);
  }

 private:
  struct State {
    void finish(Status status) {
      result = std::move(status);
      is_finished.store(true);
    }
    Status result;
    Atomic<bool> is_finished;
  };

  std::shared_ptr<State> state_;
};

}  // namespace pagepool
