#pragma once

#include <cstdint>
#include <limits>

#include "layout/log_state.h"

namespace pagepool {

// Serves LogState::requested_checkpoint_lsn. Checkpoints normally skip an image that a later one
// has superseded, so a page that is rewritten often never reaches its volume file. While a request
// is pending, they write such a page's newest version instead. A successor starts the request
// again.
class CheckpointGoal {
 public:
  explicit CheckpointGoal(LogState& log) : log_(log) {}

  // Call it at the start of each step. Checkpoints have processed the images below `merged_lsn`.
  // Returns true if that completes a request.
  bool update_progress(Lsn merged_lsn) {
    if (!is_pending() && log_.requested_checkpoint_lsn.load() > log_.checkpointed_lsn.load()) {
      goal_lsn_ = log_.published_lsn.load();
      batch_count_ = log_.durable_batch_count.load();
      end_lsn_ = kUnknownLsn;
    }
    // An image that was skipped earlier may have its successor in a batch that is half published.
    if (end_lsn_ == kUnknownLsn && log_.published_batch_count.load() >= batch_count_) {
      end_lsn_ = log_.published_lsn.load();
    }
    if (!is_pending() || merged_lsn < end_lsn_) return false;
    log_.checkpointed_lsn.store(goal_lsn_);
    end_lsn_ = 0;
    return true;
  }

  // The next update_progress() starts the request again.
  void postpone_request() { end_lsn_ = 0; }

  [[nodiscard]] bool is_pending() const { return end_lsn_ != 0; }
  // Whether the request waits for the log position `lsn`.
  [[nodiscard]] bool includes_lsn(Lsn lsn) const { return lsn < end_lsn_; }

  // Whether the version `newest_lsn` must replace an image in a log range from `first_lsn`.
  [[nodiscard]] bool needs_successor(Lsn first_lsn, Lsn newest_lsn) const {
    return includes_lsn(first_lsn) && newest_lsn >= goal_lsn_;
  }

 private:
  static constexpr Lsn kUnknownLsn = std::numeric_limits<Lsn>::max();

  LogState& log_;
  Lsn goal_lsn_ = 0;
  Lsn end_lsn_ = 0;  // 0 without a request.
  std::uint64_t batch_count_ = 0;
};

}  // namespace pagepool
