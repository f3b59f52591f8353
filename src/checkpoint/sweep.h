#pragma once

#include <memory>

#include "checkpoint/checkpoint_round.h"
#include "checkpoint/sweep_batch.h"
#include "checkpoint/sweep_quota.h"

namespace pagepool {

// The sweep's current batch, and how far it is from where the rounds need it. Counts are in images.
class Sweep {
 public:
  explicit Sweep(const CheckpointContext& context) : context_(context), runs_(context.shared) {}

  // Returns null between batches.
  [[nodiscard]] SweepBatch* get_batch() const { return batch_.get(); }
  void begin_batch() { batch_ = std::make_unique<SweepBatch>(context_); }
  void end_batch(bool is_committed);
  // An empty size says that there is no round.
  void set_run_size(RunSize size);

  // Returns all work of this process so far.
  [[nodiscard]] double count_swept_images() const;
  // Returns what it should have done by now, from the start of the current or next batch. With
  // `includes_slack`, that frees a quarter of each resource. `round` may be null.
  [[nodiscard]] double count_due_images(const CheckpointRound* round, bool includes_slack) const;
  // Whether the round must wait for its required quota.
  [[nodiscard]] bool is_below_quota() const { return count_quota_remainder() > 0; }
  // Estimates what it has left to do before `round` can commit.
  [[nodiscard]] double count_awaited_images(const CheckpointRound& round) const;

 private:
  [[nodiscard]] double count_quota_remainder() const;

  const CheckpointContext context_;
  RunTable runs_;
  std::unique_ptr<SweepBatch> batch_;
  double committed_count_ = 0;
  bool has_failed_ = false;  // Rounds then use up the slack.
  // Of the current round.
  RunSize run_size_;
  SweepQuota quota_;
  double round_start_count_ = 0;
  double blocking_count_ = 0;  // From the last commit on.
};

}  // namespace pagepool
