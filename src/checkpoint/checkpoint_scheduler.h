#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "checkpoint/catalog_writer.h"
#include "checkpoint/checkpoint_committer.h"
#include "checkpoint/checkpoint_round.h"
#include "checkpoint/log_age.h"
#include "checkpoint/round_time_estimator.h"
#include "checkpoint/spill_policy.h"
#include "checkpoint/sweep_batch.h"
#include "registry/waker.h"

namespace pagepool {

// Starts, paces and commits the rounds, which free the log, and the batches of the sweep, which
// free the spare file. Each works only as fast as its space is consumed.
class CheckpointScheduler {
 public:
  CheckpointScheduler(const SharedState& shared, Waker& waker, const DataPaths& paths,
                      PageCopier& copier, VolumeFileWriter& writer, CatalogWriter& catalog_writer,
                      std::unique_ptr<IoEngine> engine);

  // Leaves the files of `excluded_volume_id` alone. Returns how long the checkpointer can sleep.
  Duration run_step(VolumeId excluded_volume_id);

  [[nodiscard]] int get_io_descriptor() const { return transfers_.get_io_descriptor(); }

 private:
  enum class Job : std::uint8_t { kNone, kRound, kBatch };
  struct FailureState {
    int system_errno = 0;
    TimePoint retry_time;
  };

  [[nodiscard]] bool is_forced() const;
  [[nodiscard]] Lsn get_paced_lsn() const;
  [[nodiscard]] double compute_lag() const;
  [[nodiscard]] double compute_sweep_share(TimePoint now) const;
  void sample_load(TimePoint now);
  bool advance_round(VolumeId excluded_volume_id, TimePoint now);
  bool advance_sweep(VolumeId excluded_volume_id, TimePoint now);
  bool advance_commit(TimePoint now);
  void finish_round(TimePoint now);
  void record_outcome(FailureState& state, const Status& outcome, TimePoint now);

  const SharedState& shared_;
  LogState& log_;
  Waker& waker_;
  CatalogWriter& catalog_writer_;
  std::function<void()> wake_;
  RunTable runs_;
  CheckpointGoal goal_;
  LogAge log_age_;
  EarlyCheckpoints early_checkpoints_;
  SpillPolicy policy_;
  SpareSpace spare_;
  TransferQueue transfers_;  // After `spare_`, so that it is destroyed before the buffers.
  CheckpointContext context_;
  CheckpointCommitter committer_;
  std::unique_ptr<CheckpointRound> round_;
  std::unique_ptr<SweepBatch> batch_;
  Job committing_job_ = Job::kNone;
  FailureState round_failure_;
  FailureState batch_failure_;
  FailureState commit_failure_;
  RoundTimeEstimator estimator_;
  std::optional<TimePoint> forced_start_time_;
  TimePoint batch_start_time_;
  TimePoint sample_time_;
  TimePoint last_write_time_;
  Lsn observed_lsn_ = 0;
};

}  // namespace pagepool
