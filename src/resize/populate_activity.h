#pragma once

#include <optional>

#include "registry/participant.h"
#include "resize/activity.h"
#include "resize/population.h"

namespace pagepool {

// Gets the chunks of a grow from the supervisor and populates its extents. It fails as soon as the
// rest no longer fits into the memory limits. No thread of an earlier coordinator may be left.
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

}  // namespace pagepool
