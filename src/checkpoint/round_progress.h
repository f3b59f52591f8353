#pragma once

#include <algorithm>
#include <utility>

#include "layout/shared_state.h"

namespace pagepool {

// Converts the work towards one round's commit into LogState::checkpoint_progress_lsn. Each unit
// admits its share of what is left, so the admissions last until the commit even if the remaining
// work was underestimated.
class RoundProgress {
 public:
  RoundProgress() = default;
  // After a restart or a failed round, writes may have used a part of the reserve already.
  RoundProgress(const SharedState& shared, Lsn first_lsn, Lsn end_lsn, double completed_work)
      : completed_work_(completed_work) {
    const InstanceConfig& config = shared.get_config();
    const Lsn limit_lsn = first_lsn + config.get_writable_block_count();
    const std::uint64_t free_count =
        std::min(limit_lsn - std::min(limit_lsn, shared.header->log.published_lsn.load()),
                 config.get_round_block_count());
    start_lsn_ = first_lsn + config.get_round_block_count() - free_count;
    block_count_ = static_cast<double>(std::min(end_lsn - first_lsn, free_count));
  }

  void record_work(double completed_work, double remaining_work) {
    if (completed_work <= completed_work_) return;
    const double new_work = completed_work - std::exchange(completed_work_, completed_work);
    share_ += (1 - share_) * new_work / (new_work + remaining_work);
  }

  [[nodiscard]] Lsn get_lsn() const { return start_lsn_ + static_cast<Lsn>(share_ * block_count_); }

 private:
  Lsn start_lsn_ = 0;
  double block_count_ = 0;
  double completed_work_ = 0;
  double share_ = 0;
};

}  // namespace pagepool
