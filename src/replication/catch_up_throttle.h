#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/page_key.h"
#include "platform/clock.h"

namespace pagepool {

// Clients that saturate the standbys' links or disks write as fast as a returning member can
// follow, so it would never catch up. Commits then advance by 7/8 of that member's progress. One
// with under half the clients' rate is not waited for. See journal/decisions/log-streaming.md.
class CatchUpThrottle {
 public:
  static constexpr Lsn kNoLimit = std::numeric_limits<Lsn>::max();
  static constexpr Duration kInterval = std::chrono::milliseconds(200);

  // Call it in each step while the member is behind. Returns up to which LSN batches may commit.
  [[nodiscard]] Lsn limit_commits(TimePoint now, Lsn member_lsn, Lsn committed_lsn) {
    const Sample sample{now, member_lsn, committed_lsn};
    if (!last_sample_) last_sample_ = sample;
    if (now - last_sample_->time >= kInterval) finish_interval(sample);
    if (!first_sample_) return kNoLimit;
    return first_sample_->committed_lsn + (member_lsn - first_sample_->member_lsn) * 7 / 8;
  }

 private:
  struct Sample {
    TimePoint time;
    Lsn member_lsn;
    Lsn committed_lsn;
  };

  void finish_interval(const Sample& sample) {
    const std::uint64_t member_count = sample.member_lsn - last_sample_->member_lsn;
    const std::uint64_t committed_count = sample.committed_lsn - last_sample_->committed_lsn;
    if (!first_sample_ && committed_count > member_count * 7 / 8) {
      first_sample_ = sample;
      min_member_count_ = std::max<std::uint64_t>(committed_count / 2, 1);
    }
    if (member_count < min_member_count_) first_sample_.reset();
    last_sample_ = sample;
  }

  std::optional<Sample> first_sample_;  // Set while it limits commits.
  std::optional<Sample> last_sample_;
  std::uint64_t min_member_count_ = 0;  // Blocks per interval.
};

}  // namespace pagepool
