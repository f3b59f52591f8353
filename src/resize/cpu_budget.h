#pragma once

#include "platform/atomic.h"
#include "platform/clock.h"

namespace pagepool {

// Paces one background thread. CPU time that it takes from a saturated host adds to the backlog of
// requests until a CPU is idle again, so that time is limited (journal/separate-machines.md).
class CpuBudget {
 public:
  CpuBudget() { start_slice(); }

  // Sleeps if kWorkSlice has passed. Returns the time that it waited for an idle CPU.
  Duration pause_after_slice(const Atomic<bool>& is_cancelled);

 private:
  void start_slice();

  TimePoint slice_end_time_;
  Duration slice_start_cpu_time_{};
  Duration saturated_cpu_time_{};  // Used since the host last had a CPU for every runnable thread.
};

}  // namespace pagepool
