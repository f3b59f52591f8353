#pragma once

#include <algorithm>
#include <cstdint>

#include "layout/disk_share_state.h"

namespace pagepool {

// A cost is a number of blocks. A disk can also be limited in operations, so each read adds this.
inline constexpr std::uint32_t kReadOperationCost = 8;

// Delays the requests of the flows that exceed their share of a saturated disk, so that the others
// find no queue. A request only waits for a time, so no process depends on another one. See
// journal/decisions/disk-shares.md.
class DiskShares {
 public:
  // No request waits longer, so nothing starves.
  static constexpr Duration kMaxDelay = std::chrono::seconds(1);

  explicit DiskShares(DiskShareState& state) : state_(state) {}

  [[nodiscard]] bool is_pacing() const { return state_.unit_time.load() != Duration::zero(); }

  // Charges `cost` to `flow`. Returns when its request may start, or TimePoint() for now.
  TimePoint reserve_start_time(FlowIndex flow, std::uint32_t cost, TimePoint now) const {
    const Duration unit_time = state_.unit_time.load();
    if (unit_time == Duration::zero()) return {};
    Atomic<TimePoint>& due_time = state_.flows[flow].due_time;
    while (true) {
      const TimePoint old_time = due_time.load();
      const TimePoint start_time = std::clamp(old_time, now - kBurstTime, now + kMaxDelay);
      if (due_time.compare_and_swap(old_time,
                                    start_time + unit_time * cost / get_flow_weight(flow))) {
        return start_time > now ? start_time : TimePoint();
      }
    }
  }

  void record_completion(FlowIndex flow, std::uint32_t cost) const {
    state_.flows[flow].completed_cost.fetch_add(cost);
  }

 private:
  // An idle flow keeps its share of this much time.
  static constexpr Duration kBurstTime = std::chrono::milliseconds(10);

  DiskShareState& state_;
};

}  // namespace pagepool
