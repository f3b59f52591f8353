#pragma once

#include <array>
#include <cstdint>

#include "base/fixed_string.h"
#include "layout/instance_config.h"
#include "platform/atomic.h"
#include "platform/shared_memory.h"

namespace pagepool {

struct alignas(8) ChunkRequest {
  std::uint32_t sequence;
  std::uint32_t chunk_count;
};

// The segments that contain the frames. InstanceConfig has their sizes.
//
// Invariants:
//   1. The supervisor keeps the first `held_count` chunks attached, so they outlive every other
//      process. They cover the committed size and the target of a grow that has begun to populate.
//   2. A later chunk exists for as long as an idle process maps it. Its element of `segments`
//      changes only after that, so no process maps another segment than the one named here.
struct ChunkTable {
  Atomic<ChunkRequest, Owner::kCoordinator> request;  // Written by the coordinator.

  // Written by the supervisor, which stores `answered_sequence` last.
  Atomic<std::uint32_t, Owner::kSupervisor> answered_sequence;
  Atomic<std::uint32_t, Owner::kSupervisor> held_count;
  FixedString<255> error_text;  // Why `held_count` is not the requested count.
  std::array<Atomic<SegmentIdentity, Owner::kSupervisor>, kMaxPoolSizeBytes / kMinChunkSizeBytes>
      segments;
};

}  // namespace pagepool
