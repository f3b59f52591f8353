#include "resize/initial_pool.h"

#include "platform/parallel_loop.h"
#include "pool/free_frames.h"
#include "registry/barrier.h"
#include "registry/pool_chunks.h"
#include "resize/pacing.h"
#include "resize/population.h"
#include "resize/retained_memory.h"
#include "sizing/sizing_monitor.h"

namespace pagepool {

Status create_initial_pool(const SharedState& shared, std::span<std::byte> pool_range,
                           CommittedSize size, std::uint32_t adopted_extent_count,
                           SupervisorView view) {
  const InstanceConfig& config = shared.get_config();
  const std::uint32_t extent_count = size.extent_count;
  PAGEPOOL_TRY(hold_chunks(shared, pool_range, config.get_chunk_count(extent_count), view));
  // Only the population shows whether huge pages exist, and a start that needs them must fail.
  const bool is_eager = extent_count <= config.max_eager_extent_count ||
                        config.requires_huge_pages || config.pool_backing == PageBacking::kHugetlb;
  const std::uint32_t usable_count =
      is_eager ? extent_count
               : std::max((config.max_eager_extent_count + 7) / 8, adopted_extent_count);
  PAGEPOOL_TRY(run_parallel_loop(adopted_extent_count, [&](std::uint32_t extent) -> Status {
    const std::span<std::byte> range = get_descriptor_memory(shared, {extent, extent + 1});
    if (!range.empty()) PAGEPOOL_TRY(populate_memory(range, config.metadata_backing));
    return {};
  }));
  Population population(shared, {adopted_extent_count, usable_count}, count_usable_cpus(),
                        /*is_paced=*/false);
  std::optional<Status> status;
  while (!(status = population.poll_result())) sleep_for(kPollInterval);
  PAGEPOOL_TRY(*status);

  const FrameIndex frame_count =
      config.get_frame_count(adopted_extent_count + population.take_populated_extents());
  PAGEPOOL_TRY(run_parallel_loop(usable_count, [&](std::uint32_t extent) {
    initialize_frames(shared, config.get_frame_count(extent), config.get_frame_count(extent + 1),
                      /*seed=*/0);
    return Status();
  }));
  shared.header->mapping.publish_bounds(usable_count, extent_count);
  shared.header->mapping.usable_extent_count.store(usable_count);
  set_allocation_limit(shared, frame_count);
  shared.header->resize.requested_extent_count.store(config.initial_requested_extent_count);
  shared.header->barrier.committed.store(size);
  publish_barrier(shared, BarrierKind::kNone, extent_count);
  publish_sizing_signals(shared, {});
  return {};
}

void record_inherited_extents(const SharedState& shared, const StoppedPool& source,
                              std::uint32_t adopted_extent_count, ExtentRange excess_extents) {
  for (std::uint32_t extent = 0; extent < adopted_extent_count; ++extent) {
    shared.header->resize.missing_huge_page_counts[extent].store_release(
        source.get_element(source.get_header().missing_huge_page_counts, extent).load());
  }
  record_retained_extents(shared, excess_extents);
}

}  // namespace pagepool
