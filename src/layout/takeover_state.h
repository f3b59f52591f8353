#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/page_key.h"
#include "layout/frame.h"
#include "layout/instance_config.h"
#include "platform/atomic.h"
#include "platform/shared_memory.h"

namespace pagepool {

inline constexpr std::size_t kMaxPredecessorCount = 128;

// A frame that a process of an earlier start has pinned, or may still write in an unfinished step.
// Until the coordinator releases it, it has the effects of any other pin.
struct InheritedPin {
  FrameIndex frame_index : 31;
  std::uint32_t is_released : 1;
};

// What this start took over from earlier ones. The supervisor writes it before any other process
// attaches.
struct TakeoverState {
  [[nodiscard]] std::span<const SegmentInfo> get_predecessors() const {
    return std::span(predecessors).first(predecessor_count);
  }

  std::uint32_t predecessor_count;
  std::array<SegmentInfo, kMaxPredecessorCount> predecessors;  // Their control segments.
  Atomic<std::uint64_t> adopted_page_count;
  Atomic<std::uint64_t> rejected_page_count;  // They failed their checksum. Any process adds to it.
  // For later starts; see StableHeader.
  std::array<std::uint32_t, kMaxPoolSizeBytes / kMinChunkSizeBytes> chunk_end_extents;
};

}  // namespace pagepool
