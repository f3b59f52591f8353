#pragma once

#include "layout/shared_state.h"
#include "pacing/delay_policy.h"
#include "platform/cpu_load.h"

namespace pagepool {

// Measures the load, and publishes the DelayPolicy's limits to all DelayBudgets. It runs in the
// coordinator, whose successor starts without a baseline.
class DelayController {
 public:
  explicit DelayController(const SharedState& shared);

  // Returns the time until the next call is due.
  Duration run_step();

 private:
  [[nodiscard]] bool has_demand(PacedResource resource, TimePoint now) const;
  // Returns the cumulative fields of a sample, since the start of the instance.
  [[nodiscard]] LoadSample read_totals() const;
  [[nodiscard]] LoadSample take_sample(TimePoint now);
  [[nodiscard]] bool has_memory_pressure() const;
  void publish_limits(ConcurrencyLimits limits);

  const SharedState& shared_;
  PacingState& state_;
  TimePoint sample_time_;
  IdleCpuMeter idle_meter_;
  LoadSample totals_;
  DelayPolicy policy_;
};

}  // namespace pagepool
