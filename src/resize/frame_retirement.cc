#include "resize/frame_retirement.h"

#include <algorithm>
#include <utility>

namespace pagepool {
namespace {

constexpr FrameIndex kBlocksPerExtent = 128;
// Bounds the time for one page. Without a target among this many frames, the page is evicted.
constexpr std::uint32_t kMaxTargetCandidateCount = 65536;

}  // namespace

void FrameRetirer::retire_blocks(TimePoint deadline) {
  const FrameIndex block_frame_count =
      divide_rounding_up(shared_.get_config().get_frame_count(1), kBlocksPerExtent);
  do {
    const FrameIndex first_index = cursors_.next_index.fetch_add(block_frame_count);
    const FrameIndex end_index = std::min(first_index + block_frame_count, cursors_.end_index);
    // The cache misses on the block's entries overlap.
    for (FrameIndex index = first_index; index < end_index; ++index) {
      const PageKey key = shared_.descriptors[index].key.load();
      __builtin_prefetch(PageTable(shared_).find_record(key).entry, /*rw=*/1);
    }
    for (FrameIndex index = first_index; index < end_index; ++index) retire_frame(index);
  } while (cursors_.has_unclaimed_frames() && get_time() < deadline);
}

void FrameRetirer::retire_frame(FrameIndex index) {
  const FrameDescriptor& descriptor = shared_.descriptors[index];
  std::optional<FrameReference> target;
  if (descriptor.status.load().state == FrameState::kResident) {
    target = claim_target(get_frame_rank(descriptor));
  }
  if (!holder_.retire_frame(index, target)) skipped_frames_.push_back(index);
}

std::vector<FrameIndex> FrameRetirer::take_skipped_frames() {
  return std::exchange(skipped_frames_, {});
}

// What a thread leaves of its last batch is lost to the plan, so a small pool has small batches.
std::uint64_t FrameRetirer::take_value(Atomic<std::uint64_t>& counter, CounterBatch& batch) const {
  if (batch.next == batch.end) {
    const FrameIndex count = std::clamp<FrameIndex>(cursors_.first_index / 4096, 1, 64);
    batch.next = counter.fetch_add(count);
    batch.end = batch.next + count;
  }
  return batch.next++;
}

bool FrameRetirer::take_quota(std::uint64_t quota) {
  return quota_batch_.next < quota && take_value(cursors_.used_quota, quota_batch_) < quota;
}

std::optional<FrameReference> FrameRetirer::claim_target(FrameRank source_rank) {
  const MovePlan& plan = cursors_.plan;
  if (pass_index_ == 0 && source_rank == plan.boundary_rank && !take_quota(plan.source_quota))
    return std::nullopt;
  for (std::uint32_t attempt = 0;
       attempt < kMaxTargetCandidateCount && source_rank >= plan.boundary_rank + pass_index_;
       ++attempt) {
    // Hits since the count can use up the planned targets. Hotter pages still deserve a frame.
    const std::uint64_t position = take_value(cursors_.target_position, target_batch_);
    pass_index_ = position / cursors_.first_index;
    const FrameIndex index = position % cursors_.first_index;
    const FrameRank rank = get_frame_rank(shared_.descriptors[index]);
    const FrameRank boundary_rank = plan.boundary_rank + pass_index_;
    if (rank > boundary_rank || rank >= source_rank) continue;
    if (rank == boundary_rank && (pass_index_ != 0 || !take_quota(plan.target_quota))) continue;
    const auto stamp = PageEntry::make_shrink_stamp(shared_.descriptors[index].get_usage_count());
    if (const auto target = holder_.claim_frame(index, stamp)) return target;
  }
  return std::nullopt;
}

}  // namespace pagepool
