#pragma once

#include <algorithm>

#include "base/page_key.h"
#include "platform/clock.h"

namespace pagepool {

// Estimates the remaining time of a checkpoint round from its recent progress.
class RoundTimeEstimator {
 public:
  // `is_behind` says that the disk limits the progress, and not the clients' write rate.
  void record_progress(Lsn progress_lsn, bool is_behind, TimePoint now) {
    if (is_behind && now - sample_time_ < kSampleInterval) return;
    blocks_per_second_ =
        is_behind && progress_lsn > sample_lsn_
            ? static_cast<double>(progress_lsn - sample_lsn_) / to_seconds(now - sample_time_)
            : 0;
    sample_lsn_ = progress_lsn;
    sample_time_ = now;
  }

  // Returns zero unless the round is behind and makes progress.
  [[nodiscard]] Duration estimate_time(std::uint64_t remaining_block_count) const {
    if (blocks_per_second_ == 0) return Duration::zero();
    return std::min(kMaxEstimate,
                    from_seconds(static_cast<double>(remaining_block_count) / blocks_per_second_));
  }

 private:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(250);
  static constexpr Duration kMaxEstimate = std::chrono::seconds(60);

  Lsn sample_lsn_ = UINT64_MAX;
  TimePoint sample_time_;
  double blocks_per_second_ = 0;
};

}  // namespace pagepool
