#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "checkpoint/in_place_writer.h"
#include "checkpoint/round_plan.h"
#include "checkpoint/run_writer.h"

namespace pagepool {

// Moves the pages whose newest version is in the oldest part of the log out of it: scattered pages
// to a sorted run if it spills, and the others to their volume files. Nothing that it does is
// visible before the caller commits it, so after a kill or an error the next round starts afresh.
class CheckpointRound {
 public:
  // `wake` ends the sleep of this process. It is called on another thread.
  CheckpointRound(const CheckpointContext& context, RoundPlan plan, bool is_spilling,
                  std::function<void()> wake);

  // `sweep_end` is the position at which the sweep's current batch ends, if it has one. Returns
  // true if it stopped only to keep the step short.
  bool advance(const CheckpointPace& pace, std::optional<SweepPosition> sweep_end,
               bool is_sweep_below_quota);
  // Ends the round with `error` once its writes in flight have ended.
  void abort_job(const Error& error);

  // Returns the outcome once all I/O has ended. After a success, its run is staged if has_run().
  [[nodiscard]] std::optional<Status> get_outcome() const;
  [[nodiscard]] bool has_run() const { return location_.has_value(); }
  // Call it once the round is committed, before the next one starts.
  void update_early_checkpoints();

  [[nodiscard]] bool is_spilling() const { return is_spilling_; }
  [[nodiscard]] RunSize get_run_size() const { return run_size_; }
  [[nodiscard]] bool needs_volume_files() const {
    return includes_superseded_ || !in_place_pages_.empty();
  }
  // Whether the sweep may start a batch. The two share the volume files, and a batch that passed
  // the start of a run before its commit would miss its images.
  [[nodiscard]] bool allows_sweep() const { return stage_ == Stage::kSpill; }
  [[nodiscard]] bool is_writing_in_place() const { return stage_ == Stage::kInPlace; }
  // Whether it cannot go on until the sweep has advanced.
  [[nodiscard]] bool is_waiting_for_sweep() const { return is_waiting_for_sweep_; }
  // Returns the segments that it would have taken by now, had it taken them evenly.
  [[nodiscard]] double count_owed_segments() const;

  [[nodiscard]] double get_total_work() const {
    return spill_work_ + static_cast<double>(in_place_pages_.size());
  }
  [[nodiscard]] double get_completed_share() const;
  [[nodiscard]] Lsn get_first_lsn() const { return index_.first_lsn; }
  [[nodiscard]] Lsn get_progress_lsn() const;
  [[nodiscard]] Lsn get_end_lsn() const { return index_.end_lsn; }
  [[nodiscard]] std::uint64_t get_written_page_count() const;

 private:
  enum class Stage : std::uint8_t { kSpill, kInPlace, kIndex, kFinished };

  void add_in_place_pages(const std::vector<DirtyPage>& pages);
  bool advance_spill(CheckpointPace pace, bool is_sweep_below_quota);
  bool advance_in_place(CheckpointPace pace, std::optional<SweepPosition> sweep_end);
  void write_index(SweepPosition sweep_position);
  void finish_round(const Status& outcome);

  const CheckpointContext context_;
  RunTable runs_;
  bool is_spilling_;
  bool includes_superseded_;
  RunSize run_size_;
  std::function<void()> wake_;
  Stage stage_ = Stage::kSpill;
  RunIndex index_;
  std::optional<RunIndexLocation> location_;
  std::vector<DirtyPage> in_place_pages_;
  double spill_work_ = 0;
  std::unique_ptr<RunWriter> run_writer_;
  std::unique_ptr<InPlaceWriter> in_place_writer_;
  BackgroundTask index_task_;
  bool is_waiting_for_sweep_ = false;
  std::optional<Error> error_;
};

}  // namespace pagepool
