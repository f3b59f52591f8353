#pragma once

#include <algorithm>

#include "platform/clock.h"

namespace pagepool {

// Slows down the restarts of a role whose processes keep failing.
class RestartBackoff {
 public:
  void record_failure(TimePoint now) {
    failure_count_ = now - last_failure_time_ >= kResetTime ? 1 : failure_count_ + 1;
    last_failure_time_ = now;
  }

  [[nodiscard]] bool has_crash_loop(TimePoint now) const {
    return failure_count_ > kImmediateRestartCount && now - last_failure_time_ < kResetTime;
  }

  [[nodiscard]] bool allows_start(TimePoint now) const {
    if (!has_crash_loop(now)) return true;
    const int exponent = std::min(failure_count_ - kImmediateRestartCount, kMaxExponent);
    return now - last_failure_time_ >= std::chrono::milliseconds(1 << exponent);
  }

 private:
  static constexpr int kImmediateRestartCount = 3;
  static constexpr int kMaxExponent = 10;
  // Longer than the longest delay, so that only a process that ran for a while resets the count.
  static constexpr Duration kResetTime = std::chrono::seconds(3);

  int failure_count_ = 0;
  TimePoint last_failure_time_;
};

}  // namespace pagepool
