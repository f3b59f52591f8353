#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"
#include "pool/frame_holder.h"

namespace pagepool {

// A page survives at most this many turns of the clock hand without a hit.
inline constexpr std::uint8_t kMaxClockTurnCount = 3;

constexpr std::uint32_t get_probation_count(FrameIndex frame_count) { return frame_count / 10 + 1; }

// The eviction policy: S3-FIFO without locks or lists. A page enters on probation, in a ring that
// covers a tenth of the frames, and is evicted after one turn of that ring unless it was used
// again. All other frames form a CLOCK. A page that returns soon after its eviction, as its entry's
// eviction stamp shows, skips probation. All of this state is hints.
class FrameAllocator {
 public:
  FrameAllocator(const SharedState& shared, FrameHolder& holder)
      : shared_(shared), state_(shared.header->allocator), holder_(holder) {}

  // Claims a frame for the page whose entry is `current_entry`, and sets its usage count. Fails
  // after a bounded search if all frames are held or pinned.
  [[nodiscard]] std::optional<FrameReference> allocate_frame(PageEntry current_entry);

 private:
  [[nodiscard]] std::optional<FrameReference> allocate_on_probation(FrameIndex frame_count);
  [[nodiscard]] std::optional<FrameReference> allocate_protected(FrameIndex frame_count);
  [[nodiscard]] std::optional<FrameReference> claim_free_frame(FrameIndex frame_count,
                                                               std::uint64_t reserved_count);
  [[nodiscard]] bool is_on_probation(FrameIndex index, FrameIndex frame_count) const;
  [[nodiscard]] bool was_evicted_recently(PageEntry entry, FrameIndex frame_count) const;

  const SharedState& shared_;
  AllocatorState& state_;
  FrameHolder& holder_;
};

// Counts a hit for the eviction policy. Returns false for the first read of a prefetched page.
inline bool record_frame_use(FrameDescriptor& descriptor) {
  const std::uint8_t usage_count = descriptor.usage_count.load();
  // kPrefetchedUsageCount wraps to 0.
  if (usage_count != kMaxUsageCount) descriptor.usage_count.store_release(usage_count + 1);
  return usage_count != kPrefetchedUsageCount;
}

}  // namespace pagepool
