#pragma once

#include <cstdint>
#include <vector>

#include "layout/shared_state.h"
#include "registry/waker.h"
#include "resize/activity.h"

namespace pagepool {

// Wakes the server processes that have not arrived at the published barrier. It is complete when
// each has been woken, whether or not it has arrived. With BarrierMode::kConcurrent the wake-ups
// are spread out, so that busy processes keep their CPUs.
class WakeRound : public Activity {
 public:
  WakeRound(const SharedState& shared, Waker& waker);

  // The state's `waiting_slots` are all that have not arrived, also after completion.
  ActivityState run_step() override;

 private:
  const SharedState& shared_;
  Waker& waker_;
  Barrier barrier_;
  TimePoint start_time_;
  double wakes_per_second_;
  std::uint32_t wake_count_ = 0;
  SlotIndex next_slot_index_ = 0;
};

// Waits until every process has arrived at the published barrier. The supervisor's watchdog kills
// those that stall instead.
class BarrierWait : public Activity {
 public:
  BarrierWait(const SharedState& shared, Waker& waker)
      : shared_(shared), wake_round_(shared, waker) {}

  ActivityState run_step() override;

 private:
  const SharedState& shared_;
  WakeRound wake_round_;
};

// After a drain, lets the processes drop their own page table entries beyond
// `retained_extent_count`, one kUnmapSlice per request and at a bounded total rate. This is only
// an optimization, so it gives up on processes that make no steps.
class UnmapRound : public Activity {
 public:
  UnmapRound(const SharedState& shared, Waker& waker, std::uint32_t retained_extent_count,
             TimePoint deadline);

  ActivityState run_step() override;

 private:
  const SharedState& shared_;
  Waker& waker_;
  std::uint32_t retained_extent_count_;
  TimePoint deadline_;
  std::uint32_t cpu_count_;
  TimePoint last_poll_time_;
  SlotIndex next_slot_index_ = 0;
  std::uint64_t initial_extent_count_ = 0;  // Summed over all processes.
  TimePoint window_start_time_;
  std::uint32_t window_request_count_ = 0;
};

}  // namespace pagepool
