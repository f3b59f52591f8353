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

// One start of the server. It is also part of a disk record.
struct StartRecord {
  std::uint64_t start_epoch;  // 0 in an unused record.
  SegmentIdentity control_segment;
  // Where recovery found the end of its log, and the checksum of the last batch header or 0.
  Lsn recovered_lsn;
  std::uint64_t recovered_checksum;
  // The final values of LogState and DeferredState, or 0 if no later start could read them.
  Lsn published_lsn;
  Lsn discarded_lsn;
};

// The newest starts from which a data directory descends, oldest first, after the unused records.
using StartHistory = std::array<StartRecord, 84>;

// What this start took over from earlier ones. The supervisor writes it before any other process
// attaches.
struct TakeoverState {
  [[nodiscard]] std::span<const SegmentInfo> get_predecessors() const {
    return std::span(predecessors).first(predecessor_count);
  }

  std::uint32_t predecessor_count;
  std::array<SegmentInfo, kMaxPredecessorCount> predecessors;  // Their control segments.
  StartHistory start_history;
  Atomic<std::uint64_t> adopted_page_count;
  Atomic<std::uint64_t> rejected_page_count;  // They failed their checksum. Any process adds to it.
  // For later starts; see StableHeader.
  std::array<std::uint32_t, kMaxPoolSizeBytes / kMinChunkSizeBytes> chunk_end_extents;
};

}  // namespace pagepool
