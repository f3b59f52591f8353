#include "pool/frame_adoption.h"

#include <algorithm>

#include "base/checksum.h"
#include "platform/parallel_loop.h"
#include "pool/free_frames.h"
#include "pool/loaded_leaves.h"
#include "pool/volume_table.h"

namespace pagepool {
namespace {

// The cache misses on the entries of this many frames overlap.
constexpr FrameIndex kAdoptionPrefetchDistance = 16;

bool adopt_frame(const SharedState& shared, const StoppedPool& source, FrameIndex index) {
  const StableHeader& header = source.get_header();
  if (source.get_element(header.frame_statuses, index).load().state != FrameState::kRetired)
    return false;
  const PageKey key = source.get_element(header.frame_keys, index).load();
  const Lsn lsn = source.get_element(header.frame_lsns, index).load();
  if (lsn == kUnwrittenLsn || lsn == kDamagedLsn || check_page_key(shared, key) != ErrorCode::kOk)
    return false;
  FrameDescriptor& descriptor = shared.descriptors[index];
  const FrameReference frame{index, descriptor.status.load().version};
  const ObservedRecord record = PageTable(shared).observe_record(key);
  std::uint32_t probation_index = kNoProbationIndex;
  if (const LoadedLeaves leaves(shared);
      record.value == PageEntry() && !leaves.is_version_loaded(key)) {
    probation_index = leaves.find_state(get_map_key(key))->exchange(index + 1) - 1;
  } else if (!record.value.is_stored_at(lsn) ||  // A drain leaves a page in two frames.
             !record.entry->compare_and_swap(record.value, PageEntry::make_resident(frame))) {
    return false;
  }
  descriptor.key.store_release(key);
  descriptor.lsn.store_release(lsn);
  const std::uint8_t usage_count = source.get_element(header.frame_usage_counts, index).load();
  descriptor.usage_count.store_release(usage_count <= kMaxUsageCount ? usage_count : 0);
  descriptor.probation_index.store_release(probation_index);
  descriptor.is_unverified.store_release(true);
  descriptor.status.store_release({FrameState::kResident, 0, frame.version});
  return true;
}

// Returns the frames that are pinned or could not be fenced.
std::vector<FrameIndex> fence_frames(const StoppedPool& pool) {
  std::vector<FrameIndex> indexes;
  pool.append_pinned_frames(indexes);
  if (pool.get_header().pool_state.load() >= PoolState::kQuiescent) return indexes;
  const FrameIndex frame_count = pool.get_header().chunk_properties.frames_per_extent;
  std::vector<std::vector<FrameIndex>> held_indexes(pool.get_usable_extent_count());
  std::ignore = run_parallel_loop(held_indexes.size(), [&](std::uint32_t extent) {
    for (FrameIndex index = extent * frame_count; index < (extent + 1) * frame_count; ++index) {
      if (!pool.try_fence_frame(index)) held_indexes[extent].push_back(index);
    }
    return Status();
  });
  for (const auto& part : held_indexes) indexes.insert(indexes.end(), part.begin(), part.end());
  return indexes;
}

}  // namespace

std::vector<FrameIndex> fence_stopped_pools(std::span<const StoppedPool> pools) {
  std::vector<FrameIndex> indexes;
  for (const StoppedPool& pool : pools) {
    std::ranges::copy_if(fence_frames(pool), std::back_inserter(indexes),
                         [&](FrameIndex index) { return pool.shares_frame(pools.front(), index); });
  }
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
  return indexes;
}

void adopt_frames(const SharedState& shared, const StoppedPool& source,
                  std::uint32_t extent_count) {
  const FrameIndex frame_count = shared.get_config().get_frame_count(/*extent_count=*/1);
  AllocatorState& allocator = shared.header->allocator;
  // An allocation that scans only adopted frames would evict a page although others are free.
  allocator.free_scan_index.store(round_down(extent_count * frame_count, kInterleavedFrameCount));
  std::ignore = run_parallel_loop(extent_count, [&](std::uint32_t extent) {
    const FrameIndex first_index = extent * frame_count;
    FrameIndex adopted_count = 0;
    for (FrameIndex offset = 0; offset < frame_count; ++offset) {
      const FrameIndex next_offset = std::min(offset + kAdoptionPrefetchDistance, frame_count - 1);
      const PageKey next_key =
          source.get_element(source.get_header().frame_keys, first_index + next_offset).load();
      __builtin_prefetch(PageTable(shared).find_record(next_key).entry, /*rw=*/1);
      adopted_count += adopt_frame(shared, source, first_index + offset) ? 1 : 0;
    }
    shared.header->takeover.adopted_page_count.fetch_add(adopted_count);
    if (adopted_count != frame_count)
      allocator.free_scan_index.store_minimum(round_down(first_index, kInterleavedFrameCount));
    return Status();
  });
}

void link_adopted_frames(const SharedState& shared, FrameHolder& holder, MapKey leaf_key,
                         std::uint32_t leaf_state) {
  const FrameIndex frame_count =
      shared.get_config().get_frame_count(shared.header->mapping.usable_extent_count.load());
  FrameIndex index = leaf_state - 1;
  // The hint of a reused frame can close a cycle. A drain leaves a page in at most two frames.
  for (std::uint32_t count = 0; count < 2 * kLeafPageCount; ++count) {
    if (index >= frame_count || !holder.try_access_descriptors(index)) return;
    const FrameDescriptor& descriptor = shared.descriptors[index];
    if (!descriptor.is_unverified.load() ||
        get_leaf_key(get_map_key(descriptor.key.load())) != leaf_key)
      return;
    const FrameIndex next_index = descriptor.probation_index.load();
    if (!holder.link_resident_frame(index))
      shared.header->takeover.adopted_page_count.fetch_add(UINT64_MAX);
    index = next_index;
  }
}

void verify_adopted_frame(const SharedState& shared, ObservedRecord record,
                          const std::byte* frame_data) {
  const FrameReference frame = record.value.get_frame();
  FrameDescriptor& descriptor = shared.descriptors[frame.index];
  const Lsn lsn = descriptor.lsn.load();
  const bool is_intact = matches_page_checksum({frame_data, shared.get_config().page_size_bytes},
                                               record.checksum->load());
  if (record.entry->load_after_copy() != record.value) return;
  if (is_intact) return descriptor.is_unverified.store_release(false);
  if (!record.entry->compare_and_swap(record.value, PageEntry::make_stored(lsn))) return;
  free_frame(shared, frame, FrameState::kResident);
  shared.header->takeover.rejected_page_count.fetch_add(1);
}

}  // namespace pagepool
