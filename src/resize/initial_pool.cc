#include "resize/initial_pool.h"

#include "pool/free_frames.h"
#include "registry/barrier.h"
#include "registry/pool_chunks.h"
#include "resize/pacing.h"
#include "resize/population.h"
#include "sizing/sizing_monitor.h"

namespace pagepool {

Status create_initial_pool(const SharedState& shared, std::span<std::byte> pool_range,
                           CommittedSize size, SupervisorView view) {
  const InstanceConfig& config = shared.get_config();
  const std::uint32_t extent_count = size.extent_count;
  PAGEPOOL_TRY(hold_chunks(shared, pool_range, config.get_chunk_count(extent_count), view));
  // Only the population shows whether huge pages exist, and a start that needs them must fail.
  const bool is_eager = extent_count <= config.max_eager_extent_count ||
                        config.requires_huge_pages || config.pool_backing == PageBacking::kHugetlb;
  const std::uint32_t usable_count =
      is_eager ? extent_count : (config.max_eager_extent_count + 7) / 8;
  Population population(shared, {0, usable_count}, count_usable_cpus(), /*is_paced=*/false);
  std::optional<Status> status;
  while (!(status = population.poll_result())) sleep_for(kPollInterval);
  PAGEPOOL_TRY(*status);

  const FrameIndex frame_count = config.get_frame_count(population.take_populated_extents());
  initialize_frames(shared, 0, frame_count, /*seed=*/0);
  shared.header->mapping.publish_bounds(usable_count, extent_count);
  shared.header->mapping.usable_extent_count.store(usable_count);
  set_allocation_limit(shared, frame_count);
  shared.header->barrier.committed.store(size);
  publish_barrier(shared, BarrierKind::kNone, extent_count);
  publish_sizing_signals(shared, {});
  return {};
}

}  // namespace pagepool
