#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "checkpoint/disk_budget.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "pool/run_table.h"
#include "storage/data_paths.h"

namespace pagepool {

// The disk space for sorted runs, which is borrowed. It is taken when runs need it, up to a limit
// that follows the volumes and the free space. The segments above that limit are returned as soon
// as they are free, and all others once every run is merged. No call blocks. Sizes are in segments.
class SpareSpace {
 public:
  // Locked, so that a successor waits for the writes of this process.
  struct Files {
    File images;
    File indexes;
  };

  // `wake` ends the sleep of this process. It is called on another thread.
  SpareSpace(const SharedState& shared, const DataPaths& paths, std::function<void()> wake)
      : shared_(shared),
        runs_(shared),
        paths_(paths),
        wake_(std::move(wake)),
        budget_(shared, paths) {}

  // `is_needed` says that rounds write runs, or would like to.
  Status run_step(bool is_needed);

  // Null while a predecessor's write may be in flight.
  [[nodiscard]] const std::shared_ptr<const Files>& get_files() const { return files_; }
  // Whether it is too early to say if there is space.
  [[nodiscard]] bool is_preparing() const {
    return !files_ || run_size_ == 0 || (allocated_count_ == 0 && is_busy());
  }
  [[nodiscard]] bool has_space() const {
    return allocated_count_ != 0 && limit_ != 0 && !has_excess();
  }
  [[nodiscard]] bool is_growing() const { return allocated_count_ < limit_; }
  // Whether only the sweep can bring the file within its limit.
  [[nodiscard]] bool has_excess() const {
    return run_size_ != 0 && (used_count_ > limit_ || (limit_ == 0 && runs_.count_runs() != 0));
  }
  [[nodiscard]] std::uint64_t count_free_segments() const { return free_segments_.size(); }
  // The size to which it can grow, and the segments that are free or still to be allocated.
  [[nodiscard]] std::uint64_t get_limit() const { return limit_; }
  [[nodiscard]] std::uint64_t count_available_segments() const {
    return limit_ - std::min(limit_, used_count_);
  }
  [[nodiscard]] std::uint64_t count_reserved_segments() const { return reserved_segments_.size(); }

  // The most that one run holds.
  [[nodiscard]] std::uint32_t get_run_size() const { return run_size_; }

  [[nodiscard]] std::optional<std::uint32_t> reserve_segment();
  // Call it once the round's run is published, or has failed and has no write in flight.
  void end_reservations();
  // Call it after the sweep has advanced.
  void find_free_segments();

  [[nodiscard]] std::uint64_t get_index_capacity_bytes() const { return index_capacity_bytes_; }
  // Returns how often `size_bytes` fit beside the indexes of the runs from `first_run_number` on.
  [[nodiscard]] std::uint64_t count_index_positions(std::uint64_t size_bytes,
                                                    std::uint64_t first_run_number) const;
  // Returns an offset in the index file where no live run has its index.
  [[nodiscard]] std::uint64_t find_index_space(std::uint64_t size_bytes);

  [[nodiscard]] std::uint64_t count_held_bytes() const;
  [[nodiscard]] bool may_hold_space() const { return may_hold_space_ || task_.is_pending(); }
  // Returns disk space until `size_bytes` of pages fit, or with `takes_all` until none is left.
  // Nothing is returned if they cannot fit, and nothing is taken again until end_reclaim().
  void begin_reclaim(std::uint64_t size_bytes, bool takes_all);
  // False once that space is free, or once it is known that this cannot free it.
  [[nodiscard]] bool is_reclaiming() const { return reclaim_ && !reclaim_->is_finished; }
  void end_reclaim() { reclaim_.reset(); }

 private:
  // What a task has added.
  struct Allocation {
    std::vector<std::uint32_t> segments;
    std::uint64_t index_bytes = 0;
  };
  struct Reclaim {
    std::uint64_t size_bytes = 0;
    bool takes_all = false;
    bool is_sampled = false;  // The current or last sample began after the request.
    bool is_finished = false;
  };
  struct IndexGap {
    std::uint64_t offset_bytes;
    std::uint64_t size_bytes;
  };

  [[nodiscard]] std::vector<IndexGap> list_index_gaps(std::uint64_t first_run_number) const;
  Status open_files();
  [[nodiscard]] bool is_busy() const { return task_.is_pending() || budget_.is_sampling(); }
  [[nodiscard]] bool needs_growth(bool is_needed) const;
  void finish_task(const Status& result);
  void start_sample();
  void update_reclaim();
  void update_limit();
  void start_adoption();
  void start_growth();
  void start_shrink();
  void start_release();
  void mark_allocated(std::uint32_t segment);

  const SharedState& shared_;
  RunTable runs_;
  const DataPaths& paths_;
  std::function<void()> wake_;
  std::shared_ptr<const Files> files_;
  BackgroundTask task_;
  std::shared_ptr<Allocation> allocation_;  // The task's result, if it adds anything.
  DiskBudget budget_;
  std::optional<Reclaim> reclaim_;
  std::optional<TimePoint> sample_time_;  // Empty if the allocation has changed since.
  TimePoint next_growth_time_;
  bool may_hold_space_ = true;      // A predecessor may have allocated some.
  std::vector<bool> is_allocated_;  // By segment. Every used one counts.
  std::uint64_t allocated_count_ = 0;
  std::uint64_t used_count_ = 0;
  std::uint64_t limit_ = 0;
  std::uint64_t index_capacity_bytes_ = 0;
  std::uint64_t freed_index_end_bytes_ =
      0;  // The task frees the index file from the capacity to here.
  std::uint64_t last_index_end_bytes_ = 0;    // Of the current round's index, or 0.
  std::uint32_t run_size_ = 0;                // 0 until it is chosen.
  std::vector<std::uint32_t> free_segments_;  // The lowest is last.
  std::vector<std::uint32_t> reserved_segments_;
};

}  // namespace pagepool
