#pragma once

#include <cstdint>
#include <vector>

#include "layout/shared_state.h"
#include "registry/waker.h"
#include "resize/activity.h"

namespace pagepool {

// Admits each slot to the published barrier, and wakes the server processes that have not arrived.
// It does not wait for arrivals. With BarrierMode::kConcurrent the slots are spread over time, so
// that busy processes keep their CPUs and do not queue for the segment's mapping lock.
class WakeRound : public Activity {
 public:
  WakeRound(const SharedState& shared, Waker& waker);

  ActivityState run_step() override;

 private:
  // Whether the owner of `slot` needs a wake-up or may have to change its access.
  [[nodiscard]] bool has_barrier_work(const ProcessSlot& slot) const;

  const SharedState& shared_;
  Waker& waker_;
  SlotIndex slot_count_;
  Barrier barrier_;
  TimePoint next_admission_time_;
  SlotIndex next_slot_index_ = 0;
};

// Waits until every process has arrived at the published barrier. The supervisor's watchdog kills
// those that stall instead, except an attached process in a grow: that one uses no memory that the
// resize changes, and extends its mapping on demand.
class BarrierWait : public Activity {
 public:
  BarrierWait(const SharedState& shared, Waker& waker, bool is_grow);

  ActivityState run_step() override;

 private:
  const SharedState& shared_;
  WakeRound wake_round_;
  TimePoint attached_deadline_;  // From then on, attached processes are not waited for.
};

}  // namespace pagepool
