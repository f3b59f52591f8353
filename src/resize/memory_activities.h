#pragma once

#include <memory>
#include <optional>

#include "registry/participant.h"
#include "resize/activity.h"
#include "resize/population.h"
#include "resize/retried_task.h"

namespace pagepool {

// Both activities require that no thread of an earlier coordinator is left.

// Populates the extents of a grow, and fails as soon as the rest no longer fits into the memory
// limits.
class PopulateActivity : public Activity {
 public:
  PopulateActivity(Participant& participant, ExtentRange extents);

  ActivityState run_step() override;
  bool stop_threads() override;

 private:
  Status check_remaining_memory() const;

  const SharedState& shared_;
  ExtentRange extents_;
  Population population_;
  TimePoint start_time_ = get_time();
  TimePoint next_check_time_;
};

// Returns the frames and descriptors of extents that no process uses to the kernel.
class ReleaseActivity : public Activity {
 public:
  ReleaseActivity(Participant& participant, ExtentRange extents);

  ActivityState run_step() override;
  bool stop_threads() override { return task_.poll_success(); }

 private:
  std::span<std::byte> frames_;
  std::shared_ptr<Atomic<std::uint64_t>> released_bytes_;
  RetriedTask task_;
};

}  // namespace pagepool
