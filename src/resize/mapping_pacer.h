#pragma once

#include "layout/shared_state.h"
#include "pacing/delay_budget.h"
#include "registry/waker.h"

namespace pagepool {

// Sets the rate at which processes follow MappingState::bounds, during a resize and after it. Once
// the pool's size is final, it also wakes the sleeping server processes that have not followed.
class MappingPacer {
 public:
  MappingPacer(const SharedState& shared, Waker& waker);

  // Returns how long the coordinator can sleep.
  [[nodiscard]] Duration run_step();

  // `urgency` is that of DelayBudget::set_urgency().
  void publish_bounds(std::uint32_t min_extent_count, std::uint32_t max_extent_count,
                      double urgency = 0);

  // Whether no process has changed its mapping recently. Those that are still outside the bounds
  // then make too few steps to queue for a kernel lock.
  [[nodiscard]] bool is_quiescent() const;
  [[nodiscard]] bool has_lagging_server_process() const { return has_lagging_server_process_; }

 private:
  void wake_lagging_server_process();

  const SharedState& shared_;
  MappingState& state_;
  Waker& waker_;
  DelayBudget budget_;
  TimePoint observed_lease_end_time_;
  TimePoint last_change_time_;
  SlotIndex next_slot_index_ = 0;
  bool has_lagging_server_process_ = true;
};

}  // namespace pagepool
