#pragma once

#include "access/write_fence.h"
#include "resize/activity.h"

namespace pagepool {

// Forces a checkpoint, and waits until every page that was dirty is in its volume file.
class CheckpointWait : public Activity {
 public:
  CheckpointWait(const SharedState& shared, const Waker& waker)
      : log_(shared.header->log),
        failed_count_(log_.failed_checkpoint_count.load()),
        first_lsn_(log_.tail_lsn.load()),
        target_lsn_(request_checkpoint(shared, waker)) {}

  ActivityState run_step() override {
    if (log_.checkpointed_lsn.load() >= target_lsn_) return {.is_complete = true};
    if (log_.failed_checkpoint_count.load() != failed_count_) {
      const Error error =
          convert_errno(log_.checkpoint_errno.load(), "the checkpoint failed").value();
      return {.failure = {{ReasonCode::kCheckpointFailed,
                           error.message + "; repair the disk or use --drain-mode log"}}};
    }
    const Lsn tail_lsn = std::min(log_.tail_lsn.load(), target_lsn_);
    return {.sleep_duration = 4 * kPollInterval,
            .completed_share = 1.0 * (tail_lsn - first_lsn_) / (target_lsn_ + 1 - first_lsn_)};
  }

 private:
  const LogState& log_;
  std::uint64_t failed_count_;
  Lsn first_lsn_;
  Lsn target_lsn_;
};

}  // namespace pagepool
