#pragma once

#include "layout/shared_state.h"
#include "registry/waker.h"
#include "resize/activity.h"

namespace pagepool {

// Wakes the sleeping server processes, and waits until every process has arrived at the published
// barrier. The supervisor's watchdog kills those that stall instead.
class BarrierWait : public Activity {
 public:
  // Only a barrier that follows a drain needs `waits_for_attached`: an attached process inside a
  // step may then still use a drained frame.
  BarrierWait(const SharedState& shared, Waker& waker, bool waits_for_attached);

  ActivityState run_step() override;

 private:
  // Returns whether all of them have been woken.
  bool wake_processes(std::span<const SlotIndex> sorted_indexes);

  const SharedState& shared_;
  Waker& waker_;
  bool waits_for_attached_;
  DelayBudget budget_;
  SlotIndex next_slot_index_ = 0;
};

}  // namespace pagepool
