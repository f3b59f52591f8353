#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/page_key.h"
#include "platform/clock.h"

namespace pagepool {

// Clients that saturate the links or disks write as fast as a returning member can follow, so it
// would never catch up. They then get 7/8 of their rate for a while. A member that is slower than
// that would not gain anyway, so it costs them nothing, and falls behind.
class LagThrottle {
 public:
  static constexpr Lsn kNoLimit = std::numeric_limits<Lsn>::max();
  // It measures the clients' own rate for one, and then limits it for kLimitedIntervalCount.
  static constexpr Duration kInterval = std::chrono::milliseconds(250);
  static constexpr int kLimitedIntervalCount = 7;

  // Call it in each step. `member_lsn` is that of a member which lags, if any. Returns up to which
  // LSN writes may be acknowledged.
  [[nodiscard]] Lsn limit_lsn(TimePoint now, std::optional<Lsn> member_lsn, Lsn acknowledged_lsn) {
    if (!member_lsn) {
      *this = {};
      return kNoLimit;
    }
    const Sample sample{now, *member_lsn, acknowledged_lsn};
    if (!start_ || sample.member_lsn < start_->member_lsn) begin_interval(sample, 0);
    if (now - start_->time >= kInterval) finish_interval(sample);
    if (remaining_count_ == 0) return kNoLimit;
    return limit_start_.acknowledged_lsn +
           static_cast<Lsn>(limited_rate_ * to_seconds(now - limit_start_.time));
  }

 private:
  struct Sample {
    TimePoint time;
    Lsn member_lsn = 0;
    Lsn acknowledged_lsn = 0;
  };

  static double to_seconds(Duration duration) {
    return std::chrono::duration<double>(duration).count();
  }

  void begin_interval(const Sample& sample, int remaining_count) {
    start_ = sample;
    remaining_count_ = remaining_count;
  }

  void finish_interval(const Sample& sample) {
    const double seconds = to_seconds(sample.time - start_->time);
    const double member_rate =
        static_cast<double>(sample.member_lsn - start_->member_lsn) / seconds;
    if (remaining_count_ != 0)
      return begin_interval(sample, member_rate > limited_rate_ ? remaining_count_ - 1 : 0);
    const double client_rate =
        static_cast<double>(sample.acknowledged_lsn - start_->acknowledged_lsn) / seconds;
    limited_rate_ = client_rate * 7 / 8;
    limit_start_ = sample;
    const bool helps = member_rate > limited_rate_ && member_rate < client_rate * 17 / 16;
    begin_interval(sample, helps ? kLimitedIntervalCount : 0);
  }

  std::optional<Sample> start_;  // Of the current interval.
  int remaining_count_ = 0;      // Of the limited intervals, with the current one.
  Sample limit_start_;
  double limited_rate_ = 0;  // In LSNs per second.
};

}  // namespace pagepool
