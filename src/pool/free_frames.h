#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"

namespace pagepool {

inline constexpr FrameIndex kInterleavedFrameCount = 8192;

// Returns the frame that a sweep over `frame_count` frames visits at `position`. Consecutive
// positions are in different huge pages: a page fault locks its huge page, so processes that fill
// adjacent frames would queue (journal/decisions/resize-latency.md). The order is a permutation
// within each complete block of kInterleavedFrameCount frames.
constexpr FrameIndex get_interleaved_index(FrameIndex position, FrameIndex frame_count) {
  constexpr FrameIndex kStride = 257;
  const FrameIndex offset = position % kInterleavedFrameCount;
  const FrameIndex block_start = position - offset;
  if (frame_count - block_start < kInterleavedFrameCount) return position;
  return block_start + offset * kStride % kInterleavedFrameCount;
}

// Frees `frame` if it is still in `expected_state` with that version, so a successor can repeat the
// call. No entry may reference the frame.
void free_frame(const SharedState& shared, FrameReference frame, FrameState expected_state);

// Returns a frame that is probably free. A kill or a concurrent free_frame() can lose a hint. Each
// eviction advances the clock hand or the probation tail, and either finds that frame within one
// turn. `frame_count` is the caller's value of the allocation limit; no later descriptor is read.
[[nodiscard]] std::optional<FrameIndex> take_free_frame_hint(const SharedState& shared,
                                                             FrameIndex frame_count);

// Makes frames [first_index, end_index) free and empty, at the start or in a grow. They must be at
// or above the allocation limit. `seed` must differ for each grow: it selects their first
// version, so that a reference from before an earlier shrink does not match. A frame that
// is still pinned from before that shrink keeps its bytes until the unpin. Each call scans all
// slots.
void initialize_frames(const SharedState& shared, FrameIndex first_index, FrameIndex end_index,
                       std::uint64_t seed);

// Sets the allocation limit. When it rises, the added frames are allocated before any eviction.
void set_allocation_limit(const SharedState& shared, FrameIndex frame_count);

}  // namespace pagepool
