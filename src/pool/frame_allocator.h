#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"
#include "pool/frame_holder.h"

namespace pagepool {

// A page survives at most this many turns of the clock hand without a hit.
inline constexpr std::uint8_t kMaxClockTurnCount = 3;

// Pages are evicted from probation while its ring has at least this many elements in use.
constexpr std::uint32_t get_probation_count(FrameIndex frame_count) { return frame_count / 10 + 1; }

// The eviction policy: S3-FIFO without locks or lists. A page enters on probation, in a ring. While
// that holds over a tenth of the frames, its oldest page is evicted, or protected if it was used
// again. The protected frames form a CLOCK. A page that returns soon after its eviction, as its
// entry's eviction stamp shows, skips probation. All of this state is hints.
class FrameAllocator {
 public:
  FrameAllocator(const SharedState& shared, FrameHolder& holder)
      : shared_(shared), state_(shared.header->allocator), holder_(holder) {}

  // Claims a frame for the page whose entry is `current_entry`, and sets its usage count. Fails
  // after a bounded search if the frames that are not pinned are held.
  [[nodiscard]] std::optional<FrameReference> allocate_frame(PageEntry current_entry);

  // Claims a protected frame without evicting a page. Fails if no frame is free.
  [[nodiscard]] std::optional<FrameReference> allocate_free_frame(std::uint8_t usage_count);

 private:
  static constexpr std::uint32_t kMaxPinScanBudget = 16;

  [[nodiscard]] std::optional<FrameReference> claim_frame(FrameIndex index,
                                                          std::uint32_t eviction_stamp = 0);
  [[nodiscard]] std::optional<FrameReference> claim_frame_if_free(FrameIndex index);
  [[nodiscard]] std::optional<FrameReference> claim_free_frame(FrameIndex frame_count);
  [[nodiscard]] std::optional<FrameReference> evict_from_probation(FrameIndex frame_count);
  [[nodiscard]] std::optional<FrameReference> evict_protected(FrameIndex frame_count);
  [[nodiscard]] std::optional<FrameReference> evict_from_first_extent();
  [[nodiscard]] [[gnu::cold]] std::optional<FrameReference> allocate_mapped_frame();
  void reset_hints(FrameIndex index, std::uint8_t usage_count);
  void put_on_probation(FrameIndex index, FrameIndex frame_count);
  [[nodiscard]] bool is_on_probation(FrameIndex index, FrameIndex frame_count) const;
  [[nodiscard]] bool was_evicted_recently(PageEntry entry, FrameIndex frame_count) const;

  const SharedState& shared_;
  AllocatorState& state_;
  FrameHolder& holder_;
  // How many more pinned frames a search may try; each costs a scan of all slots. An allocation
  // adds 1. At 0, the frame comes from the first extent, where pins are avoided without a scan.
  std::uint32_t pin_scan_budget_ = kMaxPinScanBudget;
};

// Counts a hit for the eviction policy. Returns false for the first read of a prefetched page.
inline bool record_frame_use(FrameDescriptor& descriptor) {
  const std::uint8_t usage_count = descriptor.usage_count.load();
  // kPrefetchedUsageCount wraps to 0.
  if (usage_count != kMaxUsageCount) descriptor.usage_count.store_release(usage_count + 1);
  return usage_count != kPrefetchedUsageCount;
}

}  // namespace pagepool
