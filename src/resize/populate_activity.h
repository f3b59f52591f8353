#pragma once

#include <optional>

#include "resize/activity.h"
#include "resize/mapping_pacer.h"
#include "resize/population.h"

namespace pagepool {

// Gets the chunks of a grow from the supervisor and populates its extents. Behind the population,
// it raises the usable size in *increments*. It fails as soon as the rest no longer fits into the
// memory limits. No thread of an earlier coordinator may be left.
class PopulateActivity : public Activity {
 public:
  // The caller adds ActivityState::populated_extent_count to `operation` after each step.
  PopulateActivity(const SharedState& shared, MappingPacer& pacer, const ResizeOperation& operation,
                   bool is_continued = false);

  ActivityState run_step() override;
  bool stop_threads() override;

 private:
  // Returns whether all threads have finished.
  Result<bool> poll_population();
  Status check_remaining_memory();
  void start_increment();
  void prepare_frames(FrameIndex first_index, FrameIndex end_index) const;
  void advance_increment();

  const SharedState& shared_;
  const InstanceConfig& config_;
  MappingPacer& pacer_;
  const ResizeOperation& operation_;
  std::optional<std::uint32_t> repeated_extent_index_;  // That a predecessor left incomplete.
  std::optional<Population> population_;                // Empty until the supervisor has answered.
  std::uint32_t initial_usable_count_;
  ExtentRange increment_;  // It starts at the allocation limit, and may be empty.
  std::optional<FrameSweep> initialization_;
  TimePoint next_check_time_;
};

}  // namespace pagepool
