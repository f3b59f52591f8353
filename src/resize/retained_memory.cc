#include "resize/retained_memory.h"

#include <bit>
#include <cerrno>

#include "pool/pins.h"

namespace pagepool {
namespace {

std::uint32_t count_huge_pages_per_extent(const InstanceConfig& config) {
  return config.extent_size_bytes / config.huge_page_size_bytes;
}

std::uint32_t get_extent_mask(const InstanceConfig& config, std::uint32_t extent,
                              const HugePageSet& pages) {
  const std::uint32_t page_count = count_huge_pages_per_extent(config);
  std::uint32_t mask = 0;
  for (auto page = pages.lower_bound(extent * page_count);
       page != pages.end() && *page / page_count == extent; ++page) {
    mask |= 1U << *page % page_count;
  }
  return mask;
}

void store_extent_mask(RetainedMemory& retained, std::uint32_t extent, std::uint32_t mask) {
  if (mask != 0) retained.end_extent.store_maximum(extent + 1);
  retained.huge_page_masks[extent].store_release(mask);
}

}  // namespace

Result<ChunkReleaser> ChunkReleaser::attach_chunk(const SharedState& shared,
                                                  std::uint32_t chunk_index) {
  const InstanceConfig& config = shared.get_config();
  const PoolBytes bytes = get_pool_bytes(config, config.get_chunk_extents(chunk_index));
  ChunkReleaser releaser(config, bytes.first);
  const SegmentIdentity identity = shared.header->chunks.segments[chunk_index].load();
  if (identity == SegmentIdentity()) return releaser;
  Result<SharedSegment> segment = SharedSegment::attach({identity, bytes.get_size()});
  if (segment) {
    releaser.segment_ = std::make_unique<SharedSegment>(std::move(*segment));
  } else if (segment.error().system_errno != EIDRM) {
    return Failure(segment.error());
  }
  return releaser;
}

Status ChunkReleaser::release_bytes(PoolBytes bytes, const HugePageSet& pinned_pages) const {
  if (!segment_) return {};
  return visit_unpinned_bytes(config_, bytes, pinned_pages, [this](PoolBytes part) {
    return release_memory(
        segment_->get_range().subspan(part.first - offset_bytes_, part.get_size()));
  });
}

HugePageSet find_pinned_huge_pages(const SharedState& shared, ExtentRange extents) {
  const InstanceConfig& config = shared.get_config();
  HugePageSet pages;
  for (const Pin& pin : list_pins(shared, config.get_frame_count(extents.first),
                                  config.get_frame_count(extents.end))) {
    // After a crash of the instance, nobody clears the pins of a process that exits.
    if (shared.slots[pin.owner.slot_index].liveness.is_held())
      pages.insert(get_huge_page_index(config, pin.frame_index));
  }
  for (const FrameIndex index : list_inherited_pins(shared, config.get_frame_count(extents.first),
                                                    config.get_frame_count(extents.end))) {
    pages.insert(get_huge_page_index(config, index));
  }
  return pages;
}

void record_retained_pages(const SharedState& shared, ExtentRange extents,
                           const HugePageSet& pages) {
  for (std::uint32_t extent = extents.first; extent < extents.end; ++extent) {
    store_extent_mask(shared.header->resize.retained_memory, extent,
                      get_extent_mask(shared.get_config(), extent, pages));
  }
}

void record_retained_extents(const SharedState& shared, ExtentRange extents) {
  const std::uint32_t mask = UINT32_MAX >> (32 - count_huge_pages_per_extent(shared.get_config()));
  for (std::uint32_t extent = extents.first; extent < extents.end; ++extent)
    store_extent_mask(shared.header->resize.retained_memory, extent, mask);
}

std::uint64_t count_retained_bytes(const SharedState& shared, std::uint32_t first_extent) {
  const RetainedMemory& retained = shared.header->resize.retained_memory;
  std::uint64_t page_count = 0;
  for (std::uint32_t extent = first_extent, end = retained.end_extent.load(); extent < end;
       ++extent)
    page_count += std::popcount(retained.huge_page_masks[extent].load());
  return page_count * shared.get_config().huge_page_size_bytes;
}

Status release_retained_memory(const SharedState& shared, std::uint32_t first_extent,
                               TimePoint deadline) {
  if (count_retained_bytes(shared, first_extent) == 0) return {};
  const InstanceConfig& config = shared.get_config();
  RetainedMemory& retained = shared.header->resize.retained_memory;
  const ExtentRange extents{first_extent, retained.end_extent.load()};
  const HugePageSet pinned_pages = find_pinned_huge_pages(shared, extents);
  for (std::uint32_t extent = extents.first; extent < extents.end; ++extent) {
    const std::uint32_t pinned_mask = get_extent_mask(config, extent, pinned_pages);
    if ((retained.huge_page_masks[extent].load() & ~pinned_mask) == 0) continue;
    PAGEPOOL_ASSIGN(const ChunkReleaser releaser,
                    ChunkReleaser::attach_chunk(shared, config.get_chunk_index(extent)));
    PAGEPOOL_TRY(
        releaser.release_bytes(get_pool_bytes(config, {extent, extent + 1}), pinned_pages));
    store_extent_mask(retained, extent, pinned_mask);
    if (get_time() >= deadline) break;
  }
  return {};
}

}  // namespace pagepool
