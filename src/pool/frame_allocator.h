#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"
#include "pool/eviction_policy.h"
#include "pool/frame_holder.h"

namespace pagepool {

// Finds frames for one participant: free ones, or else those that the EvictionPolicy offers.
class FrameAllocator {
 public:
  FrameAllocator(const SharedState& shared, FrameHolder& holder)
      : shared_(shared), state_(shared.header->allocator), holder_(holder) {}

  // Claims a frame for a page that a read has missed, and whose entry is `stored_entry`. Fails
  // after a bounded search if the frames that are not pinned are held.
  [[nodiscard]] std::optional<FrameReference> allocate_frame(PageEntry stored_entry);

  // The same for a page that skips probation, or for a write, which is admitted when it is
  // published.
  [[nodiscard]] std::optional<FrameReference> allocate_protected_frame(std::uint8_t usage_count);

  // Claims a protected frame without evicting a page. Fails if no frame is free.
  [[nodiscard]] std::optional<FrameReference> allocate_free_frame(std::uint8_t usage_count);
  // The same for a page that is admitted as one that a read has missed.
  [[nodiscard]] std::optional<FrameReference> allocate_free_probation_frame();

 private:
  friend class EvictionPolicy;

  static constexpr std::uint32_t kMaxPinScanBudget = 16;

  [[nodiscard]] std::optional<FrameReference> claim_frame(FrameIndex index,
                                                          std::uint32_t eviction_stamp = 0);
  [[nodiscard]] std::optional<FrameReference> claim_frame_if_free(FrameIndex index);
  [[nodiscard]] std::optional<FrameReference> claim_free_frame(FrameIndex frame_count);
  [[nodiscard]] bool can_try_frame() const { return pin_scan_budget_ != 0; }
  [[nodiscard]] std::optional<FrameReference> evict_from_first_extent();
  [[nodiscard]] [[gnu::cold]] std::optional<FrameReference> claim_mapped_frame();
  [[nodiscard]] std::optional<FrameReference> claim_any_frame(FrameIndex frame_count);
  // Calls EvictionPolicy::reset_hints() unless `frame` is empty, and returns `frame`.
  [[nodiscard]] std::optional<FrameReference> reset_hints(std::optional<FrameReference> frame,
                                                          std::uint8_t usage_count) const;

  const SharedState& shared_;
  AllocatorState& state_;
  FrameHolder& holder_;
  // How many more pinned frames a search may try; each costs a scan of all slots. An allocation
  // adds 1. At 0, the frame comes from the first extent, where pins are avoided without a scan.
  std::uint32_t pin_scan_budget_ = kMaxPinScanBudget;
};

}  // namespace pagepool
