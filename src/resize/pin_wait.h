#pragma once

#include <map>
#include <vector>

#include "layout/shared_state.h"
#include "pool/stopped_pool.h"
#include "registry/pinned_memory.h"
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
  // The holders without which the pins are within the limit.
  struct BlockingHolders {
    std::vector<SlotOwner> owners;  // Ordered by slot.
    std::vector<int> inherited_pids;
    // It can be set without any holder: an inherited pin outlasts its holder by a moment.
    bool exceeds_limit = false;
  };

  [[nodiscard]] std::map<int, HugePageSet> find_inherited_pages_by_pid(
      std::span<const FrameIndex> sorted_indexes);
  [[nodiscard]] BlockingHolders find_blocking_holders();

  const SharedState& shared_;
  FrameIndex first_index_;
  FrameIndex end_index_;
  std::vector<StoppedPool> predecessors_;  // Attached once an inherited pin is in the range.
  std::optional<TimePoint> last_poll_time_;
  Duration waited_duration_{};
};

}  // namespace pagepool
