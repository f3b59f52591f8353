#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "checkpoint/catalog_writer.h"
#include "checkpoint/checkpoint_committer.h"
#include "checkpoint/log_age.h"
#include "checkpoint/round_progress.h"
#include "checkpoint/spill_policy.h"
#include "checkpoint/sweep.h"
#include "pacing/delay_budget.h"
#include "registry/waker.h"

namespace pagepool {

// Starts, paces and commits the rounds, which free the log, and the batches of the sweep, which
// free the spare file. Each works only as fast as its space is consumed.
class CheckpointScheduler {
 public:
  CheckpointScheduler(const SharedState& shared, Waker& waker, const DataPaths& paths,
                      PageCopier& copier, VolumeFileWriter& writer, CatalogWriter& catalog_writer,
                      IoQueue& queue, BufferPool& buffers);

  // Leaves the files of `excluded_volume_id` alone. Returns how long the checkpointer can sleep.
  Duration run_step(VolumeId excluded_volume_id);

  [[nodiscard]] SpareSpace& get_spare_space() { return spare_; }

 private:
  enum class Job : std::uint8_t { kNone, kRound, kBatch };
  struct FailureState {
    int system_errno = 0;
    TimePoint retry_time;
  };

  [[nodiscard]] bool is_forced() const;
  [[nodiscard]] Lsn get_paced_lsn() const;
  [[nodiscard]] Lsn get_progress_lsn() const;
  [[nodiscard]] bool is_behind() const;
  [[nodiscard]] double compute_urgency() const;
  [[nodiscard]] double compute_log_urgency() const;
  [[nodiscard]] bool delays_writers() const { return sample_time_ < writer_delay_end_time_; }
  [[nodiscard]] Duration acquire_budget(TimePoint now);
  [[nodiscard]] double count_due_images() const;
  [[nodiscard]] double count_completed_work() const;
  bool restart_log();
  void sample_load(TimePoint now);
  bool prepare_spare_space(bool is_round_due, TimePoint now);
  [[nodiscard]] bool can_bypass_volumes() const;
  void handle_volume_stall(TimePoint now);
  bool begin_round(TimePoint now);
  void start_round(RoundPlan plan, bool is_spilling, TimePoint now);
  bool advance_round(CheckpointPace pace, TimePoint now);
  bool advance_sweep(CheckpointPace pace, TimePoint now);
  void publish_progress();
  bool advance_commit(TimePoint now);
  void finish_round(TimePoint now);
  void release_round();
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
  DiskCostModel costs_;
  SpareSpace spare_;
  CheckpointContext context_;
  SpillPolicy policy_;
  DelayBudget budget_;
  std::uint32_t depth_ = 1;
  CheckpointCommitter committer_;
  std::unique_ptr<CheckpointRound> round_;
  RoundMode mode_;                // Of the newest round.
  bool needs_bypass_ = false;     // The volume files are stalled, and the log is filling.
  bool is_bypass_round_ = false;  // The newest round was planned without writes in place.
  RoundProgress progress_;
  Sweep sweep_;
  Job committing_job_ = Job::kNone;
  FailureState round_failure_;
  FailureState batch_failure_;
  FailureState commit_failure_;
  std::optional<TimePoint> forced_start_time_;
  TimePoint commit_start_time_;
  TimePoint spare_wait_start_time_ = TimePoint::max();
  TimePoint writer_delay_end_time_ = TimePoint::min();
  TimePoint backlog_end_time_;
  TimePoint sample_time_;
  TimePoint last_write_time_;
  Lsn observed_lsn_ = 0;
};

}  // namespace pagepool
