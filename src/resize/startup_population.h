#pragma once

#include <memory>

#include "registry/participant.h"
#include "resize/activity.h"
#include "resize/mapping_pacer.h"

namespace pagepool {

// Populates the part of the committed size that the start of a large pool left out, between
// resizes. It works like a grow without barriers and commit. After a failure the pool keeps its
// usable size, and the population is repeated later.
class StartupPopulation {
 public:
  StartupPopulation(Participant& participant, MappingPacer& pacer);

  // Returns how long the coordinator can sleep. No thread of an earlier coordinator may be left.
  [[nodiscard]] Duration run_step();

  // Call it before a resize, until it returns true. The usable size no longer changes.
  [[nodiscard]] bool stop_threads();

  [[nodiscard]] bool is_running() const { return activity_ != nullptr; }

 private:
  Participant& participant_;
  const SharedState& shared_;
  MappingPacer& pacer_;
  ResizeOperation operation_;  // Never published.
  std::unique_ptr<Activity> activity_;
  bool is_releasing_ = false;
  bool has_failed_ = false;
  TimePoint retry_time_;
};

}  // namespace pagepool
