#pragma once

#include <algorithm>

#include "layout/shared_state.h"
#include "platform/clock.h"

namespace pagepool {

// Slows writes to the speed of the checkpoints, so that a full log never stops them for a whole
// round. The last round's length of log space is admitted in proportion to the checkpointer's
// completed transfers. See journal/decisions/checkpoint-slack.md.
class WriteThrottle {
 public:
  explicit WriteThrottle(const SharedState& shared)
      : log_(shared.header->log), reserve_count_(shared.get_config().get_round_block_count()) {}
  virtual ~WriteThrottle() = default;

  // Returns how many of the `free_count` blocks from `head_lsn` on writes may use now. An empty log
  // withholds none, so the largest write fits. Neither do failing checkpoints.
  [[nodiscard]] virtual std::uint64_t count_admitted_blocks(Lsn head_lsn,
                                                            std::uint64_t free_count) const {
    if (log_.checkpoint_errno.load() != 0) return free_count;
    const Lsn tail_lsn = log_.tail_lsn.load();
    const Lsn end_lsn = std::min(tail_lsn + reserve_count_, head_lsn);
    const Lsn progress_lsn = std::clamp(log_.checkpoint_progress_lsn.load(), tail_lsn, end_lsn);
    return free_count - std::min(free_count, end_lsn - progress_lsn);
  }

  // Spreads the admitted blocks over the syncs and the commit, during which no transfer ends.
  [[nodiscard]] virtual TimePoint get_resume_time(std::uint64_t admitted_count) const {
    return compute_resume_time(admitted_count, reserve_count_);
  }

  void record_batch(std::uint64_t block_count, TimePoint now) {
    last_block_count_ = block_count;
    last_batch_time_ = now;
  }

 protected:
  [[nodiscard]] TimePoint compute_resume_time(std::uint64_t admitted_count,
                                              std::uint64_t reserve_count) const {
    if (admitted_count >= reserve_count || last_block_count_ == 0) return last_batch_time_;
    return last_batch_time_ + kSmoothingTime * static_cast<std::int64_t>(last_block_count_) /
                                  static_cast<std::int64_t>(admitted_count + last_block_count_);
  }

  const LogState& log_;

 private:
  static constexpr Duration kSmoothingTime = std::chrono::milliseconds(250);

  std::uint64_t reserve_count_;
  std::uint64_t last_block_count_ = 0;
  TimePoint last_batch_time_;
};

}  // namespace pagepool
