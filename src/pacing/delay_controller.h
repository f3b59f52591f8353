#pragma once

#include "layout/shared_state.h"
#include "platform/cpu_load.h"

namespace pagepool {

// Sets the concurrency limits of all DelayBudgets. It runs in the coordinator.
class DelayController {
 public:
  explicit DelayController(const SharedState& shared);

  // Returns the time until the next call is due.
  Duration run_step();

 private:
  const SharedState& shared_;
  TimePoint sample_time_;
  IdleCpuMeter idle_meter_;
  double idle_cpu_count_ = 0;
  double client_disk_depth_ = 0;
};

}  // namespace pagepool
