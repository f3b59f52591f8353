#pragma once

#include <cstdint>

#include "layout/shared_state.h"
#include "platform/clock.h"

namespace pagepool {

// A pool that evicts little lets all usage counts saturate, and a drain then cannot tell hot pages
// from cold ones. When too many are saturated, a slow sweep halves the part of each count that the
// eviction policy ignores, so that the counts stay proportional to recent access rates.
class UsageAging {
 public:
  explicit UsageAging(const SharedState& shared) : shared_(shared) {}

  // Does at most a fraction of a millisecond of work, and only if it is due.
  void run_step();

 private:
  [[nodiscard]] bool is_saturated(FrameIndex frame_count);

  const SharedState& shared_;
  TimePoint next_time_;
  FrameIndex remaining_frame_count_ = 0;  // The sweep runs downwards.
  std::uint32_t probe_number_ = 0;
};

}  // namespace pagepool
