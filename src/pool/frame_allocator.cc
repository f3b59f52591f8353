#include "pool/frame_allocator.h"

#include <algorithm>

#include "pool/free_frames.h"

namespace pagepool {
namespace {

// After this many candidates the search takes any frame, which bounds the latency of a miss.
constexpr std::uint32_t kMaxSelectiveCandidateCount = 512;
constexpr std::uint32_t kMaxCandidateCount = 4096;
constexpr std::uint32_t kMaxFreeHintCount = 64;
// The eviction stamp advances this often while as many pages are admitted as the pool has frames.
constexpr std::uint32_t kStampsPerPool = 16;

std::uint32_t get_eviction_stamp(std::uint64_t probation_cursor, FrameIndex frame_count) {
  return probation_cursor * kStampsPerPool / frame_count % PageEntry::kMaxEvictionStamp + 1;
}

}  // namespace

std::optional<FrameReference> FrameAllocator::allocate_frame(PageEntry current_entry) {
  const FrameIndex frame_count = state_.allocation_limit.load();
  std::uint8_t usage_count = 0;
  if (current_entry.is_resident()) {  // A new version of a cached page counts as a hit.
    const FrameDescriptor& replaced = shared_.descriptors[current_entry.get_frame().index];
    usage_count = std::min<std::uint8_t>(replaced.get_usage_count() + 1, kMaxUsageCount);
  }
  const std::optional<FrameReference> frame =
      current_entry.is_resident() || was_evicted_recently(current_entry, frame_count)
          ? allocate_protected(frame_count)
          : allocate_on_probation(frame_count);
  if (frame) shared_.descriptors[frame->index].usage_count.store_release(usage_count);
  return frame;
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
  const std::uint32_t probation_index = shared_.descriptors[index].probation_index.load();
  return probation_index < get_probation_count(frame_count) &&
         shared_.probation_ring[probation_index].load() == index + 1;
}

std::optional<FrameReference> FrameAllocator::claim_free_frame(FrameIndex frame_count,
                                                               std::uint64_t reserved_count) {
  for (std::uint32_t attempt = 0; attempt < kMaxFreeHintCount; ++attempt) {
    const std::optional<FrameIndex> index = take_free_frame_hint(shared_, reserved_count);
    if (!index) break;
    if (*index >= frame_count ||
        shared_.descriptors[*index].status.load().state != FrameState::kFree) {
      continue;
    }
    if (const auto frame = holder_.claim_frame(*index)) return frame;
  }
  return std::nullopt;
}

std::optional<FrameReference> FrameAllocator::allocate_on_probation(FrameIndex frame_count) {
  const std::uint64_t cursor = state_.probation_cursor.fetch_add(1);
  const auto probation_index =
      static_cast<std::uint32_t>(cursor % get_probation_count(frame_count));
  // Frames that rewrites free are left for the next rewrites, which would otherwise evict
  // protected pages on behalf of a scan.
  const std::uint64_t reserved_count =
      std::min<std::uint64_t>(frame_count / 256, shared_.free_ring.size() / 2);
  std::optional<FrameReference> frame = claim_free_frame(frame_count, reserved_count);

  const FrameIndex oldest_index = shared_.probation_ring[probation_index].load() - 1;
  if (!frame && oldest_index < frame_count) {
    FrameDescriptor& oldest = shared_.descriptors[oldest_index];
    if (oldest.probation_index.load() == probation_index && oldest.get_usage_count() == 0) {
      frame = holder_.claim_frame(oldest_index, get_eviction_stamp(cursor, frame_count));
    }
  }
  // The oldest page becomes protected by losing its ring element to another frame.
  if (!frame) frame = allocate_protected(frame_count);
  if (!frame) return std::nullopt;
  shared_.descriptors[frame->index].probation_index.store_release(probation_index);
  shared_.probation_ring[probation_index].store_release(frame->index + 1);
  return frame;
}

std::optional<FrameReference> FrameAllocator::allocate_protected(FrameIndex frame_count) {
  std::optional<FrameReference> frame = claim_free_frame(frame_count, /*reserved_count=*/0);
  const std::uint64_t selective_count = std::min<std::uint64_t>(
      kMaxSelectiveCandidateCount, std::uint64_t{frame_count} * (kMaxClockTurnCount + 1));
  const std::uint64_t candidate_count = selective_count + std::min(kMaxCandidateCount, frame_count);
  for (std::uint32_t attempt = 0; !frame && attempt < candidate_count; ++attempt) {
    const auto index = static_cast<FrameIndex>(state_.clock_hand.fetch_add(1) % frame_count);
    FrameDescriptor& descriptor = shared_.descriptors[index];
    if (attempt < selective_count && descriptor.status.load().state == FrameState::kResident) {
      if (is_on_probation(index, frame_count)) continue;
      if (const std::uint8_t usage_count = descriptor.get_usage_count(); usage_count != 0) {
        descriptor.usage_count.store_release(std::min(usage_count, kMaxClockTurnCount) - 1);
        continue;
      }
    }
    frame = holder_.claim_frame(index);
  }
  if (frame) shared_.descriptors[frame->index].probation_index.store_release(kNoProbationIndex);
  return frame;
}

}  // namespace pagepool
