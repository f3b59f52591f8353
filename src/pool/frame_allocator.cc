#include "pool/frame_allocator.h"

#include <algorithm>

#include "pool/free_frames.h"
#include "pool/pins.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxFreeHintCount = 64;

}  // namespace

std::optional<FrameReference> FrameAllocator::allocate_frame(PageEntry stored_entry) {
  const FrameIndex frame_count = state_.allocation_limit.load();
  if (!holder_.try_access_descriptors(frame_count - 1))
    return reset_hints(claim_mapped_frame(), /*usage_count=*/0);
  const auto frame = reset_hints(claim_any_frame(frame_count), /*usage_count=*/0);
  if (frame) {
    EvictionPolicy(state_, shared_.frame_groups, frame_count)
        .admit_read_page(frame->index, stored_entry);
  }
  return frame;
}

std::optional<FrameReference> FrameAllocator::allocate_protected_frame(std::uint8_t usage_count) {
  const FrameIndex frame_count = state_.allocation_limit.load();
  return reset_hints(holder_.try_access_descriptors(frame_count - 1) ? claim_any_frame(frame_count)
                                                                     : claim_mapped_frame(),
                     usage_count);
}

std::optional<FrameReference> FrameAllocator::allocate_free_frame(std::uint8_t usage_count) {
  return reset_hints(claim_free_frame(state_.allocation_limit.load()), usage_count);
}

std::optional<FrameReference> FrameAllocator::allocate_free_probation_frame() {
  const FrameIndex frame_count = state_.allocation_limit.load();
  const auto frame = reset_hints(claim_free_frame(frame_count), /*usage_count=*/0);
  if (frame)
    EvictionPolicy(state_, shared_.frame_groups, frame_count).admit_read_page(frame->index, {});
  return frame;
}

// Requires access to the first `frame_count` descriptors.
std::optional<FrameReference> FrameAllocator::claim_any_frame(FrameIndex frame_count) {
  pin_scan_budget_ = std::min(pin_scan_budget_ + 1, kMaxPinScanBudget);
  std::optional<FrameReference> frame = claim_free_frame(frame_count);
  if (!frame) frame = EvictionPolicy(state_, shared_.frame_groups, frame_count).evict_page(*this);
  if (!frame && pin_scan_budget_ == 0) frame = evict_from_first_extent();
  if (frame && !holder_.try_access_frame(frame->index)) [[unlikely]] {
    holder_.free_last_frame(*frame);
    return claim_mapped_frame();
  }
  return frame;
}

// For a process that cannot map what a grow has added. It has mapped the first extent at its
// attach.
std::optional<FrameReference> FrameAllocator::claim_mapped_frame() {
  if (!shared_.maps_all_nodes() ||
      !holder_.try_access_frame(shared_.get_config().get_frame_count(/*extent_count=*/1) - 1))
    return std::nullopt;
  return evict_from_first_extent();
}

std::optional<FrameReference> FrameAllocator::reset_hints(std::optional<FrameReference> frame,
                                                          std::uint8_t usage_count) const {
  if (frame) EvictionPolicy::reset_hints(shared_.descriptors[frame->index], usage_count);
  return frame;
}

std::optional<FrameReference> FrameAllocator::claim_frame(FrameIndex index,
                                                          std::uint32_t eviction_stamp) {
  const std::optional<FrameReference> frame = holder_.claim_frame(index, eviction_stamp);
  if (!frame && pin_scan_budget_ != 0 && shared_.descriptors[index].may_be_pinned.load()) {
    --pin_scan_budget_;
  }
  return frame;
}

std::optional<FrameReference> FrameAllocator::claim_frame_if_free(FrameIndex index) {
  if (shared_.descriptors[index].status.load().state != FrameState::kFree) return std::nullopt;
  return claim_frame(index);
}

std::optional<FrameReference> FrameAllocator::claim_free_frame(FrameIndex frame_count) {
  for (std::uint32_t attempt = 0; attempt < kMaxFreeHintCount; ++attempt) {
    const std::optional<FrameIndex> index = take_free_frame_hint(shared_, frame_count);
    if (!index) break;
    if (*index >= frame_count) continue;
    if (const auto frame = claim_frame_if_free(*index)) return frame;
  }
  return std::nullopt;
}

std::optional<FrameReference> FrameAllocator::evict_from_first_extent() {
  const FrameIndex frame_count = shared_.get_config().get_frame_count(/*extent_count=*/1);
  for (std::uint32_t attempt = 0; attempt < frame_count; ++attempt) {
    // This also moves the clock hand past a run of pinned frames.
    const FrameIndex index =
        get_interleaved_index(state_.clock_hand.fetch_add(1) % frame_count, frame_count);
    // Concurrent pins can leave the flag on both frames of a pair, although one is not pinned.
    if (shared_.descriptors[index].may_be_pinned.load() &&
        !is_frame_reserved(shared_, index, frame_count)) {
      continue;
    }
    if (const auto frame = holder_.claim_frame(index)) return frame;
  }
  return std::nullopt;
}

}  // namespace pagepool
