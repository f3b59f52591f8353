#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "platform/background_task.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "pool/run_table.h"
#include "storage/data_paths.h"

namespace pagepool {

// The disk space for sorted runs. It takes it when runs need it, and returns it once all runs are
// merged. No call blocks. Sizes are in segments.
class SpareSpace {
 public:
  // Locked, so that a successor waits for the writes of this process.
  struct Files {
    File images;
    File indexes;
  };

  // `wake` ends the sleep of this process. It is called on another thread.
  SpareSpace(const SharedState& shared, const DataPaths& paths, std::function<void()> wake)
      : shared_(shared), runs_(shared), paths_(paths), wake_(std::move(wake)) {}

  // `is_needed` says that rounds write runs, or would like to.
  Status run_step(bool is_needed);

  // Null while a predecessor's write may be in flight.
  [[nodiscard]] const std::shared_ptr<const Files>& get_files() const { return files_; }
  // Whether it is too early to say if there is space.
  [[nodiscard]] bool is_preparing() const { return !files_ || (is_growing() && !has_space()); }
  [[nodiscard]] bool has_space() const { return allocated_count_ != 0; }
  [[nodiscard]] bool is_growing() const { return task_.is_pending(); }
  [[nodiscard]] std::uint64_t count_free_segments() const { return free_segments_.size(); }
  // The size to which it can grow, and the segments that are free or still to be allocated.
  [[nodiscard]] std::uint64_t get_limit() const { return limit_; }
  [[nodiscard]] std::uint64_t count_available_segments() const {
    return free_segments_.size() + limit_ - allocated_count_;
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
  [[nodiscard]] std::uint64_t find_index_space(std::uint64_t size_bytes) const;

 private:
  struct Growth {
    std::uint64_t max_count;  // 0 if it only chooses the run size.
    std::uint64_t segment_count;
    std::uint32_t run_size;
    std::uint64_t limit;
  };
  struct IndexGap {
    std::uint64_t offset_bytes;
    std::uint64_t size_bytes;
  };

  [[nodiscard]] std::vector<IndexGap> list_index_gaps(std::uint64_t first_run_number) const;
  Status open_files();
  void start_growth(std::uint64_t max_count);
  void start_release();

  const SharedState& shared_;
  RunTable runs_;
  const DataPaths& paths_;
  std::function<void()> wake_;
  std::shared_ptr<const Files> files_;
  BackgroundTask task_;
  std::shared_ptr<Growth> growth_;  // The task's result.
  TimePoint next_growth_time_;
  bool may_hold_space_ = true;  // A predecessor may have allocated some.
  std::uint64_t allocated_count_ = 0;
  std::uint64_t limit_ = 0;
  std::uint64_t index_capacity_bytes_ = 0;
  std::uint32_t run_size_ = 0;                // 0 until it is chosen.
  std::vector<std::uint32_t> free_segments_;  // The lowest is last.
  std::vector<std::uint32_t> reserved_segments_;
};

}  // namespace pagepool
