#pragma once

#include <list>
#include <memory>
#include <optional>

#include "registry/participant.h"
#include "resize/activity.h"
#include "resize/population.h"
#include "resize/retried_task.h"

namespace pagepool {

// Both activities require that no thread of an earlier coordinator is left.

// Gets the chunks of a grow from the supervisor and populates its extents. It fails as soon as the
// rest no longer fits into the memory limits.
class PopulateActivity : public Activity {
 public:
  PopulateActivity(Participant& participant, ExtentRange extents);

  ActivityState run_step() override;
  bool stop_threads() override;

 private:
  Status start_population();
  Status check_remaining_memory() const;

  const SharedState& shared_;
  PoolMapping& mapping_;
  ExtentRange extents_;
  std::optional<Population> population_;  // Empty until the supervisor has answered.
  TimePoint start_time_ = get_time();
  TimePoint next_check_time_;
};

// Returns the frames and descriptors of extents that no process uses to the kernel. Each chunk has
// its own locks there, so several threads release different ones.
class ReleaseActivity : public Activity {
 public:
  ReleaseActivity(Participant& participant, ExtentRange extents);

  ActivityState run_step() override;
  bool stop_threads() override;

 private:
  Status start_tasks();

  const SharedState& shared_;
  PoolMapping& mapping_;
  ExtentRange extents_;
  std::shared_ptr<Atomic<std::uint64_t>> released_bytes_;
  bool has_started_ = false;
  std::list<RetriedTask> tasks_;
};

}  // namespace pagepool
