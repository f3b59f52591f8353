#pragma once

#include <vector>

#include "layout/shared_state.h"
#include "resize/activity.h"

namespace pagepool {

inline constexpr Duration kPinTimeout = std::chrono::seconds(2);

struct Pin {
  SlotOwner owner;
  FrameIndex frame_index;
};

// Returns the pins of frames [first_index, end_index), ordered by slot.
[[nodiscard]] std::vector<Pin> list_pins(const SharedState& shared, FrameIndex first_index,
                                         FrameIndex end_index);

// Waits until no retired frame of [first_index, end_index) is pinned, and applies
// --pin-timeout-action after kPinTimeout. It can run again after it has completed.
class PinWait : public Activity {
 public:
  PinWait(const SharedState& shared, FrameIndex first_index, FrameIndex end_index)
      : shared_(shared), first_index_(first_index), end_index_(end_index) {}

  ActivityState run_step() override;

 private:
  [[nodiscard]] std::optional<ResizeFailure> apply_timeout_action(std::vector<SlotOwner> owners);

  const SharedState& shared_;
  FrameIndex first_index_;
  FrameIndex end_index_;
  std::optional<TimePoint> last_poll_time_;
  Duration waited_duration_{};
};

}  // namespace pagepool
