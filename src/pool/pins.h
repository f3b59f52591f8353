#pragma once

#include <cstdint>
#include <vector>

#include "layout/shared_state.h"
#include "registry/pinned_memory.h"

namespace pagepool {

// The pin holds if the page's entry still references the frame afterwards. Storing 0 removes it.
inline void publish_pin(Atomic<std::uint32_t>& pin, FrameIndex index, FrameDescriptor& descriptor) {
  pin.store(index + 1);
  if (!descriptor.may_be_pinned.load()) descriptor.may_be_pinned.store(true);
}

// No shrink removes the first extent. Its frames form pairs, and at most one frame of a pair is
// pinned, so the largest write finds enough frames whatever the number of pins and the pool's size.
// A pinning process sets its frame's `may_be_pinned`, and keeps the pin only if this then returns
// false. Of two processes that pin the two frames, at least one observes the other's flag.
[[nodiscard]] inline bool is_frame_reserved(const SharedState& shared, FrameIndex index,
                                            FrameIndex frames_per_extent) {
  if (index >= frames_per_extent) [[likely]] {
    return false;
  }
  const FrameIndex pair_count = frames_per_extent / 2;
  return shared.descriptors[index < pair_count ? index + pair_count : index - pair_count]
      .may_be_pinned.load();
}

static_assert(kExtentSizeBytes / kMaxPageSizeBytes / 2 >= kMaxWritePageCount);

struct Pin {
  SlotOwner owner;
  FrameIndex frame_index;
};

// Returns the pins of frames [first_index, end_index), ordered by slot. Once no entry references
// those frames, no other pin of them succeeds.
[[nodiscard]] std::vector<Pin> list_pins(const SharedState& shared, FrameIndex first_index,
                                         FrameIndex end_index);

// Returns the frames in [first_index, end_index) that have an InheritedPin, in ascending order.
[[nodiscard]] std::vector<FrameIndex> list_inherited_pins(const SharedState& shared,
                                                          FrameIndex first_index,
                                                          FrameIndex end_index);
// For the coordinator.
void release_inherited_pin(const SharedState& shared, FrameIndex index);

// Includes inherited pins. Allocates no memory, so the caller may hold frames.
[[nodiscard]] bool is_frame_pinned(const SharedState& shared, FrameIndex index);

void clear_pins(const SharedState& shared, SlotIndex slot_index);

}  // namespace pagepool
