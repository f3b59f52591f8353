#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "layout/shared_state.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "storage/data_paths.h"

namespace pagepool {

// Measures how much disk space and memory sorted runs can borrow. Each sample also adjusts the
// reserve files. No call blocks.
class DiskBudget {
 public:
  DiskBudget(const SharedState& shared, const DataPaths& paths);

  // The spare files hold `held_bytes`, and must not change their allocation until it has finished.
  void start_sample(std::uint64_t held_bytes, const std::function<void()>& wake);
  // Returns true once for each finished sample.
  [[nodiscard]] bool finish_sample();
  [[nodiscard]] bool is_sampling() const { return task_.is_pending(); }

  // What would be free without the spare files, and with every page of the volumes allocated.
  [[nodiscard]] DiskSpace get_borrowable_space() const;
  // What is free now.
  [[nodiscard]] std::uint64_t get_free_bytes() const { return sample_.space.free_bytes; }
  [[nodiscard]] std::uint64_t get_available_memory_bytes() const {
    return sample_.available_memory_bytes;
  }

 private:
  struct Sample {
    std::uint64_t held_bytes = 0;
    DiskSpace space;
    std::uint64_t spare_disk_bytes = 0;
    std::uint64_t available_memory_bytes = 0;
    std::optional<std::uint64_t> unreserved_bytes;  // If it was counted again.
    std::optional<std::uint64_t> extent_count;      // See adjust_extent_reserve().
  };

  const SharedState& shared_;
  const DataPaths& paths_;
  BackgroundTask task_;
  std::shared_ptr<Sample> next_sample_;  // The task's result.
  Sample sample_;
  bool has_failed_ = false;
  TimePoint recount_time_;
  TimePoint resume_time_;  // Nothing is borrowed until then, because a write has lacked space.
};

}  // namespace pagepool
