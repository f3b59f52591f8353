#include "pool/frame_allocator.h"

#include <algorithm>

#include "pool/free_frames.h"
#include "pool/pins.h"

namespace pagepool {
namespace {

// After this many candidates the search takes any frame, which bounds the latency of a miss.
constexpr std::uint32_t kMaxSelectiveCandidateCount = 512;
constexpr std::uint32_t kMaxCandidateCount = 4096;
constexpr std::uint32_t kMaxFreeHintCount = 64;
// The eviction stamp advances this often while as many pages are admitted as the pool has frames.
constexpr std::uint32_t kStampsPerPool = 16;

// The cursors of the probation ring. A change of its size empties it, which protects its pages.
struct ProbationRange {
  std::uint64_t tail;
  std::uint64_t head;
};

ProbationRange load_probation_range(const AllocatorState& state) {
  const std::uint64_t tail = state.probation_tail.load();  // First, so that tail <= head.
  return {tail, state.probation_cursor.load()};
}

// Only the elements below the caller's `frame_count` are certain to be accessible.
FrameIndex load_probation_ring_size(const AllocatorState& state, FrameIndex frame_count) {
  return std::min(state.probation_ring_size.load(), frame_count);
}

std::uint32_t get_eviction_stamp(std::uint64_t probation_cursor, FrameIndex frame_count) {
  return probation_cursor * kStampsPerPool / frame_count % PageEntry::kMaxEvictionStamp + 1;
}

}  // namespace

std::optional<FrameReference> FrameAllocator::allocate_frame(PageEntry current_entry) {
  const FrameIndex frame_count = state_.allocation_limit.load();
  const FrameIndex replaced_index =
      current_entry.is_resident() ? current_entry.get_frame().index : 0;
  if (!holder_.try_access_descriptors(std::max(frame_count - 1, replaced_index)))
    return allocate_mapped_frame();
  std::uint8_t usage_count = 0;
  if (current_entry.is_resident()) {  // A new version of a cached page counts as a hit.
    const FrameDescriptor& replaced = shared_.descriptors[current_entry.get_frame().index];
    usage_count = std::min<std::uint8_t>(replaced.get_usage_count() + 1, kMaxUsageCount);
  }
  const bool is_protected =
      current_entry.is_resident() || was_evicted_recently(current_entry, frame_count);
  pin_scan_budget_ = std::min(pin_scan_budget_ + 1, kMaxPinScanBudget);
  std::optional<FrameReference> frame = claim_free_frame(frame_count);
  if (!frame) frame = evict_from_probation(frame_count);
  if (!frame) frame = evict_protected(frame_count);
  if (!frame && pin_scan_budget_ == 0) frame = evict_from_first_extent();
  if (!frame) return std::nullopt;
  if (!holder_.try_access_frame(frame->index)) [[unlikely]] {
    holder_.free_last_frame(*frame);
    return allocate_mapped_frame();
  }
  reset_hints(frame->index, usage_count);
  if (!is_protected) put_on_probation(frame->index, frame_count);
  return frame;
}

// For a process that cannot map what a grow has added. It has mapped the first extent at its
// attach.
std::optional<FrameReference> FrameAllocator::allocate_mapped_frame() {
  if (!shared_.maps_all_nodes() ||
      !holder_.try_access_frame(shared_.get_config().get_frame_count(/*extent_count=*/1) - 1))
    return std::nullopt;
  const std::optional<FrameReference> frame = evict_from_first_extent();
  if (frame) reset_hints(frame->index, /*usage_count=*/0);
  return frame;
}

std::optional<FrameReference> FrameAllocator::allocate_free_frame(std::uint8_t usage_count) {
  const std::optional<FrameReference> frame = claim_free_frame(state_.allocation_limit.load());
  if (frame) reset_hints(frame->index, usage_count);
  return frame;
}

void FrameAllocator::reset_hints(FrameIndex index, std::uint8_t usage_count) {
  shared_.descriptors[index].usage_count.store_release(usage_count);
  shared_.descriptors[index].probation_index.store_release(kNoProbationIndex);
}

void FrameAllocator::put_on_probation(FrameIndex index, FrameIndex frame_count) {
  const FrameIndex ring_size = load_probation_ring_size(state_, frame_count);
  const std::uint64_t cursor = state_.probation_cursor.fetch_add(1);
  if (cursor >= ring_size) state_.probation_tail.store_maximum(cursor + 1 - ring_size);
  shared_.descriptors[index].probation_index.store_release(cursor % ring_size);
  shared_.probation_ring[cursor % ring_size].store_release(index + 1);
}

bool FrameAllocator::was_evicted_recently(PageEntry entry, FrameIndex frame_count) const {
  if (entry.get_eviction_stamp() == 0) return false;
  const std::uint32_t current_stamp =
      get_eviction_stamp(state_.probation_cursor.load(), frame_count);
  const std::uint32_t age =
      (current_stamp + PageEntry::kMaxEvictionStamp - entry.get_eviction_stamp()) %
      PageEntry::kMaxEvictionStamp;
  return age < kStampsPerPool;
}

bool FrameAllocator::is_on_probation(FrameIndex index, FrameIndex frame_count) const {
  const FrameIndex ring_size = load_probation_ring_size(state_, frame_count);
  const std::uint32_t probation_index = shared_.descriptors[index].probation_index.load();
  if (probation_index >= ring_size) return false;
  const auto [tail, head] = load_probation_range(state_);
  return (head - 1 - probation_index) % ring_size < head - tail &&
         shared_.probation_ring[probation_index].load() == index + 1;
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

std::optional<FrameReference> FrameAllocator::evict_from_probation(FrameIndex frame_count) {
  const FrameIndex ring_size = load_probation_ring_size(state_, frame_count);
  for (std::uint32_t attempt = 0; attempt < kMaxCandidateCount && pin_scan_budget_ != 0;
       ++attempt) {
    const auto [tail, head] = load_probation_range(state_);
    if (head - tail < get_probation_count(frame_count)) break;
    // The clock hand does not move meanwhile, so the tail finds the free frames that have no hint.
    if (const auto frame = claim_frame_if_free(tail % frame_count)) return frame;
    if (!state_.probation_tail.compare_and_swap(tail, tail + 1)) continue;
    const FrameIndex index = shared_.probation_ring[tail % ring_size].load() - 1;
    if (index >= frame_count) continue;
    FrameDescriptor& descriptor = shared_.descriptors[index];
    if (descriptor.probation_index.load() != tail % ring_size) continue;
    const bool was_used = descriptor.get_usage_count() != 0;
    // Hits soon after a miss say little about later ones, so they earn no turn of the clock hand.
    reset_hints(index, /*usage_count=*/0);
    if (was_used) continue;
    if (auto frame = claim_frame(index, get_eviction_stamp(head, frame_count))) return frame;
  }
  return std::nullopt;
}

std::optional<FrameReference> FrameAllocator::evict_protected(FrameIndex frame_count) {
  const std::uint64_t selective_count = std::min<std::uint64_t>(
      kMaxSelectiveCandidateCount, std::uint64_t{frame_count} * (kMaxClockTurnCount + 1));
  const std::uint64_t candidate_count = selective_count + std::min(kMaxCandidateCount, frame_count);
  for (std::uint32_t attempt = 0; attempt < candidate_count && pin_scan_budget_ != 0; ++attempt) {
    const FrameIndex index =
        get_interleaved_index(state_.clock_hand.fetch_add(1) % frame_count, frame_count);
    FrameDescriptor& descriptor = shared_.descriptors[index];
    if (attempt < selective_count && descriptor.status.load().state == FrameState::kResident) {
      if (is_on_probation(index, frame_count)) continue;
      if (const std::uint8_t usage_count = descriptor.get_usage_count(); usage_count != 0) {
        descriptor.usage_count.store_release(std::min(usage_count, kMaxClockTurnCount) - 1);
        continue;
      }
    }
    if (const auto frame = claim_frame(index)) return frame;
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
