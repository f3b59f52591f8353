#pragma once

#include <array>
#include <cstdint>

#include "base/page_key.h"
#include "platform/atomic.h"
#include "platform/clock.h"

namespace pagepool {

enum class TrafficClass : std::uint8_t {
  kNormal,
  kBulk,  // A scan, or a request with many pages.
  kBackground,
};

// A flow is the traffic of one class to one volume. Volumes share a flow beyond this many.
inline constexpr std::uint32_t kFlowCountPerClass = 256;
inline constexpr std::uint32_t kFlowCount = 3 * kFlowCountPerClass;
using FlowIndex = std::uint32_t;

[[nodiscard]] constexpr FlowIndex get_flow_index(VolumeId volume_id, TrafficClass traffic_class) {
  return static_cast<std::uint32_t>(traffic_class) * kFlowCountPerClass +
         volume_id % kFlowCountPerClass;
}

// Flows that want more than their share of a saturated disk get rates in this proportion.
[[nodiscard]] constexpr std::uint32_t get_flow_weight(FlowIndex flow) {
  constexpr std::array<std::uint32_t, 3> kWeights = {32, 4, 1};
  return kWeights[flow / kFlowCountPerClass];
}

struct FlowState {
  Atomic<TimePoint> due_time;  // Of its next request, while the flows are paced.
  Atomic<std::uint64_t> completed_cost;
};

// The shares of the reads, or of the writes; see DiskShares. Everything here is a hint.
struct DiskShareState {
  // The controller writes these two. The first is what a unit of cost adds to the `due_time` of a
  // flow with weight 1, and 0 unless the flows are paced.
  alignas(64) Atomic<Duration> unit_time;
  Atomic<bool> has_client_backlog;  // A flow that is not in the background waits.
  alignas(64) std::array<FlowState, kFlowCount> flows;
};

}  // namespace pagepool
