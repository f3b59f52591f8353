#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "base/log.h"
#include "platform/background_task.h"
#include "platform/clock.h"

namespace pagepool {

// Runs a blocking function on a background thread, again and again until it succeeds.
class RetriedTask {
 public:
  // `operation` completes "cannot ..." in the log. `function` owns whatever it refers to.
  RetriedTask(const char* operation, std::function<Status()> function)
      : operation_(operation), function_(std::move(function)) {}

  // Starts an attempt if one is due. Returns true, once, after an attempt has succeeded.
  [[nodiscard]] bool poll_success() {
    if (!task_.is_pending() && get_time() >= retry_time_) task_.start(function_, [] {});
    const std::optional<Status> status = task_.take_result();
    if (!status || *status) return status.has_value();
    last_error_ = status->error().message;
    log_error("cannot {}: {}; retrying in {}", operation_, last_error_,
              format_duration(retry_delay_));
    retry_time_ = get_time() + retry_delay_;
    retry_delay_ = std::min<Duration>(retry_delay_ * 2, std::chrono::seconds(2));
    return false;
  }

  [[nodiscard]] bool is_running() const { return task_.is_pending(); }
  // Empty unless an attempt has failed.
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

 private:
  const char* operation_;
  std::function<Status()> function_;
  BackgroundTask task_;
  TimePoint retry_time_;
  Duration retry_delay_ = std::chrono::milliseconds(50);
  std::string last_error_;
};

}  // namespace pagepool
