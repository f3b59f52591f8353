#pragma once

#include <deque>
#include <utility>

#include "base/page_key.h"
#include "platform/clock.h"

namespace pagepool {

// Tracks which part of the log is older than `max_age`. The age of what a new checkpointer finds
// counts from its start.
class LogAge {
 public:
  explicit LogAge(Duration max_age) : max_age_(max_age) {}

  void record_sample(Lsn head_lsn, TimePoint now) {
    if (std::exchange(head_lsn_, head_lsn) != head_lsn) samples_.push_back({head_lsn, now});
    for (; !samples_.empty() && now - samples_.front().time >= max_age_; samples_.pop_front()) {
      expired_lsn_ = samples_.front().head_lsn;
    }
  }

  // Everything below it is at least `max_age` old.
  [[nodiscard]] Lsn get_expired_lsn() const { return expired_lsn_; }

  // Whether so little was written for `max_age` that any disk can take each write a second time.
  [[nodiscard]] bool is_quiet() const {
    return expired_lsn_ != 0 && static_cast<double>(head_lsn_ - expired_lsn_) <
                                    kQuietBlocksPerSecond * to_seconds(max_age_);
  }

 private:
  static constexpr double kQuietBlocksPerSecond = 1000;

  struct Sample {
    Lsn head_lsn;
    TimePoint time;
  };

  Duration max_age_;
  std::deque<Sample> samples_;
  Lsn head_lsn_ = 0;
  Lsn expired_lsn_ = 0;
};

}  // namespace pagepool
