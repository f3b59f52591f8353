#pragma once

#include <cstdint>

#include "layout/shared_state.h"
#include "registry/waker.h"
#include "resize/activity.h"

namespace pagepool {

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
  // Processes that were in a step with an earlier request at the last poll. They count against the
  // rate, so that slow calls do not form a queue.
  std::uint32_t running_count_ = 0;
};

}  // namespace pagepool
