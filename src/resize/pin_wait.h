#pragma once

#include <vector>

#include "layout/shared_state.h"
#include "resize/activity.h"

namespace pagepool {

// No process is killed for a pin that has delayed a shrink for less than this.
inline constexpr Duration kMinPinWait = std::chrono::seconds(2);

// Waits while the pins of retired frames would keep over a quarter of the memory of frames
// [first_index, end_index) allocated. Once ResizeOperation::kills_pin_holders is set, it has the
// holders of the most memory killed. It can run again after it has completed.
class PinWait : public Activity {
 public:
  PinWait(const SharedState& shared, FrameIndex first_index, FrameIndex end_index)
      : shared_(shared), first_index_(first_index), end_index_(end_index) {}

  ActivityState run_step() override;

 private:
  // Returns owners without which the pins are within the limit, ordered by slot. Returns nothing if
  // the pins of earlier starts, which have no owner, exceed it alone.
  [[nodiscard]] std::optional<std::vector<SlotOwner>> find_blocking_owners() const;

  const SharedState& shared_;
  FrameIndex first_index_;
  FrameIndex end_index_;
  std::optional<TimePoint> last_poll_time_;
  Duration waited_duration_{};
};

}  // namespace pagepool
