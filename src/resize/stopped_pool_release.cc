#include "resize/stopped_pool_release.h"

#include <cerrno>
#include <map>

#include "base/log.h"
#include "platform/parallel_loop.h"
#include "registry/pinned_memory.h"

namespace pagepool {
namespace {

// Offsets and indexes count from the start of the chunk.
struct StoppedChunk {
  SegmentInfo segment;
  std::uint64_t first_released_byte;
  std::uint64_t huge_page_size_bytes;
  HugePageSet pinned_pages;
};

// By segment id and creator.
using StoppedChunkMap = std::map<std::pair<int, int>, StoppedChunk>;

void add_stopped_chunks(const StoppedPool& pool, std::uint32_t first_extent,
                        StoppedChunkMap& chunks) {
  const ChunkProperties& properties = pool.get_header().chunk_properties;
  const std::uint64_t page_size_bytes = properties.page_size_bytes;
  std::vector<FrameIndex> pinned_indexes;
  pool.append_pinned_frames(pinned_indexes);
  for (std::uint32_t chunk_index = 0; chunk_index < pool.get_header().chunk_count; ++chunk_index) {
    const SegmentInfo segment = pool.get_chunk_segment(chunk_index);
    const auto [first, end] = pool.get_chunk_extents(chunk_index);
    if (segment.identity == SegmentIdentity() || end <= first_extent) continue;
    StoppedChunk& chunk = chunks[{segment.identity.id, segment.identity.creator_pid}];
    chunk.segment = segment;
    chunk.first_released_byte =
        page_size_bytes * properties.frames_per_extent * (std::max(first, first_extent) - first);
    chunk.huge_page_size_bytes = page_size_bytes * properties.frames_per_huge_page;
    for (const FrameIndex index : pinned_indexes) {
      const FrameIndex offset = index - first * properties.frames_per_extent;
      if (offset < (end - first) * properties.frames_per_extent)
        chunk.pinned_pages.insert(offset / properties.frames_per_huge_page);
    }
  }
}

Status release_stopped_chunk(const StoppedChunk& chunk) {
  const Result<SharedSegment> segment = SharedSegment::attach(chunk.segment);
  if (!segment) return segment.error().system_errno == EIDRM ? Status() : Failure(segment.error());
  return visit_unpinned_bytes(
      {.huge_page_size_bytes = chunk.huge_page_size_bytes},
      {chunk.first_released_byte, chunk.segment.size_bytes}, chunk.pinned_pages,
      [&](PoolBytes part) {
        return release_memory(segment->get_range().subspan(part.first, part.get_size()));
      });
}

}  // namespace

Status release_stopped_frames(std::span<const StoppedPool> pools, std::uint32_t first_extent) {
  StoppedChunkMap chunks;
  for (const StoppedPool& pool : pools) add_stopped_chunks(pool, first_extent, chunks);
  return run_parallel_loop(chunks.size(), [&](std::uint32_t index) {
    return release_stopped_chunk(std::next(chunks.begin(), index)->second);
  });
}

Status release_stopped_pools(std::span<const StoppedPool> pools) {
  log_info("freeing the pool of supervisor {}, except the huge pages with pinned pages",
           pools.front().get_header().supervisor_pid);
  for (const StoppedPool& pool : pools)
    pool.get_header().pool_state.store_maximum(PoolState::kStale);
  PAGEPOOL_TRY(release_stopped_frames(pools, /*first_extent=*/0));
  for (const StoppedPool& pool : pools) {
    if (!pool.has_unfinished_step()) PAGEPOOL_TRY(pool.release_descriptors());
  }
  return {};
}

}  // namespace pagepool
