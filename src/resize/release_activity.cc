#include "resize/release_activity.h"

#include <algorithm>
#include <utility>

#include "base/failpoint.h"
#include "base/log.h"
#include "resize/population.h"
#include "resize/retained_memory.h"

namespace pagepool {

// Shared with the threads.
struct ReleaseActivity::Work {
  Work(const SharedState& shared_state, ExtentRange extents)
      : shared(shared_state),
        descriptors(get_descriptor_memory(shared, extents)),
        pinned_pages(find_pinned_huge_pages(shared, extents)) {
    const InstanceConfig& config = shared.get_config();
    for (std::uint32_t extent = extents.first; extent < extents.end; extent = parts.back().end) {
      const ExtentRange chunk = config.get_chunk_extents(config.get_chunk_index(extent));
      parts.push_back({extent, std::min(chunk.end, extents.end)});
    }
    std::ranges::stable_sort(parts, std::greater(), &ExtentRange::get_count);
    released_counts = std::vector<Atomic<std::uint32_t>>(parts.size());
    recorded_counts.resize(parts.size());
  }

  // A hole punch delays each attach and exit that involves its chunk, so it must be short. It takes
  // about as long per process for an extent on huge pages as for 2 MiB on small ones.
  Status release_extent(const ChunkReleaser& releaser, std::uint32_t extent) const {
    const InstanceConfig& config = shared.get_config();
    const bool has_small_pages = config.pool_backing == PageBacking::kSmallPages ||
                                 shared.header->resize.missing_huge_page_counts[extent].load() != 0;
    const std::uint64_t slice_bytes =
        has_small_pages ? config.huge_page_size_bytes : config.extent_size_bytes;
    const PoolBytes bytes = get_pool_bytes(config, {extent, extent + 1});
    for (std::uint64_t offset = bytes.first; offset < bytes.end; offset += slice_bytes) {
      PAGEPOOL_TRY(releaser.release_bytes({offset, offset + slice_bytes}, pinned_pages));
      PAGEPOOL_FAILPOINT("coordinator.after_punch");
      sleep_for(kSlicePause);
    }
    return {};
  }

  Status release_parts() {
    std::size_t index = 0;
    while ((index = next_part_index.fetch_add(1)) < parts.size()) {
      const std::uint32_t chunk_index = shared.get_config().get_chunk_index(parts[index].first);
      PAGEPOOL_ASSIGN(const ChunkReleaser releaser,
                      ChunkReleaser::attach_chunk(shared, chunk_index));
      for (std::uint32_t extent = parts[index].first; extent < parts[index].end; ++extent) {
        PAGEPOOL_TRY(release_extent(releaser, extent));
        released_counts[index].add_as_owner(1);
      }
    }
    return index == parts.size() ? release_memory(descriptors) : Status();
  }

  const SharedState& shared;
  std::span<std::byte> descriptors;
  HugePageSet pinned_pages;
  std::vector<ExtentRange> parts;  // One per chunk, the largest first.
  Atomic<std::size_t> next_part_index;
  std::vector<Atomic<std::uint32_t>> released_counts;  // Extents, by part.
  std::vector<std::uint32_t> recorded_counts;          // The same, as shared memory shows them.
};

ReleaseActivity::ReleaseActivity(Participant& participant, ExtentRange extents)
    : shared_(participant.get_shared_state()),
      extents_(extents),
      work_(std::make_shared<Work>(shared_, extents)),
      tasks_(std::min<std::size_t>(work_->parts.size(), get_resize_cpu_count())) {
  record_retained_extents(shared_, extents);
  for (BackgroundTask& task : tasks_) {
    task.start([work = work_] { return work->release_parts(); }, [] {});
  }
}

bool ReleaseActivity::stop_threads() {
  std::erase_if(tasks_, [](BackgroundTask& task) {
    const std::optional<Status> status = task.take_result();
    if (status && !*status) {
      log_warning("cannot release memory now: {}; it stays in release_pending_bytes",
                  status->error().message);
    }
    return status.has_value();
  });
  return tasks_.empty();
}

ActivityState ReleaseActivity::run_step() {
  const bool is_complete = stop_threads();
  std::uint32_t total_count = 0;
  for (std::size_t index = 0; index < work_->parts.size(); ++index) {
    const std::uint32_t first = work_->parts[index].first;
    const std::uint32_t count = work_->released_counts[index].load();
    const std::uint32_t old_count = std::exchange(work_->recorded_counts[index], count);
    record_retained_pages(shared_, {first + old_count, first + count}, work_->pinned_pages);
    total_count += count;
  }
  return {.is_complete = is_complete,
          .completed_share = 1.0 * total_count / std::max(extents_.get_count(), 1U)};
}

}  // namespace pagepool
