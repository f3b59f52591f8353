#include "resize/memory_monitor.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "registry/pool_chunks.h"
#include "resize/population.h"
#include "resize/retained_memory.h"
#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

constexpr Duration kInspectionInterval = std::chrono::milliseconds(20);
constexpr Duration kMaxReleaseRetryDelay = std::chrono::minutes(1);
// An attempt that gets no huge page has made the kernel compact memory for nothing.
constexpr Duration kRestorationRetryInterval = std::chrono::minutes(1);

SegmentUsage find_usage(const std::vector<SegmentUsage>& segments, SegmentIdentity identity) {
  const auto usage = std::ranges::find(segments, identity, &SegmentUsage::identity);
  return usage == segments.end() ? SegmentUsage{identity} : *usage;
}

void log_release_failure(const Status& status) {
  if (!status) log_warning("cannot free memory beyond the pool: {}", status.error().message);
}

}  // namespace

MemoryMonitor::MemoryMonitor(Participant& participant)
    : participant_(participant),
      shared_(participant.get_shared_state()),
      config_(shared_.get_config()) {}

void MemoryMonitor::run_step() {
  const std::uint32_t committed_count = shared_.header->barrier.committed.load().extent_count;
  // A rollback that did not wait for a stalled process leaves a larger usable size.
  const std::uint32_t extent_count =
      std::max(committed_count, shared_.header->mapping.usable_extent_count.load());
  request_chunks(shared_, extent_count);
  if (get_time() < next_inspection_time_) return;
  next_inspection_time_ = get_time() + kInspectionInterval;
  release_unpinned_memory(extent_count);
  // The total costs one system call, and the list a line of text per segment of the host.
  if (const SegmentUsage total = sum_segment_usage();
      std::exchange(inspected_total_, total) != total) {
    inspect_segments(extent_count);
  }
  if (config_.pool_backing == PageBacking::kTransparentHugePages)
    restore_huge_pages(committed_count);
}

// The punches run on this thread, so none is in progress when a grow starts.
void MemoryMonitor::release_unpinned_memory(std::uint32_t extent_count) {
  if (get_time() < next_release_time_) return;
  const Status status =
      release_retained_memory(shared_, extent_count, get_time() + kInspectionInterval / 2);
  log_release_failure(status);
  release_retry_delay_ =
      status ? Duration::zero()
             : std::clamp(2 * release_retry_delay_, kInspectionInterval, kMaxReleaseRetryDelay);
  next_release_time_ = get_time() + release_retry_delay_;
}

void MemoryMonitor::inspect_segments(std::uint32_t extent_count) {
  const std::vector<SegmentUsage> segments = list_segment_usage();
  std::uint64_t swapped_bytes = 0;
  for (std::uint32_t index = 0; index < config_.get_chunk_count(config_.max_extent_count);
       ++index) {
    const SegmentIdentity chunk = shared_.header->chunks.segments[index].load();
    if (chunk == SegmentIdentity()) continue;
    const SegmentUsage usage = find_usage(segments, chunk);
    const auto [first_extent, end_extent] = config_.get_chunk_extents(index);
    const ExtentRange extents{first_extent, std::clamp(extent_count, first_extent, end_extent)};
    const std::uint64_t pool_bytes = extents.get_count() * config_.extent_size_bytes;
    if (extents.end != end_extent) {
      const std::uint64_t retained_bytes =
          count_retained_bytes(shared_, extents.end) - count_retained_bytes(shared_, end_extent);
      if (usage.get_allocated_bytes() > pool_bytes + retained_bytes)
        log_release_failure(release_excess_frames(index, {extents.end, end_extent}, usage));
    }
    if (usage.swapped_bytes != 0 && pool_bytes != 0) {
      record_swapped_frames(extents, std::min(usage.swapped_bytes, pool_bytes));
      swapped_bytes += usage.swapped_bytes;
    }
  }
  if (!std::exchange(has_swapped_frames_, swapped_bytes != 0) && swapped_bytes != 0) {
    log_warning(
        "{} of the pool is in swap, and has lost any huge pages; raise ulimit -Hl "
        "(LimitMEMLOCK in systemd) and restart the server",
        format_size(swapped_bytes));
  }

  // The other arrays of the control segment grow too, but only up to their small sizes. The punch
  // visits every process, so the descriptors that a grow adds must not cause one.
  const std::uint64_t descriptor_bytes =
      get_descriptor_memory(shared_, {0, shared_.header->mapping.usable_extent_count.load()})
          .size();
  const auto count_other_bytes = [&](const std::vector<SegmentUsage>& usages) {
    const std::uint64_t size_bytes =
        find_usage(usages, config_.control_segment).get_allocated_bytes();
    return size_bytes - std::min(size_bytes, descriptor_bytes);
  };
  min_control_bytes_ = std::min(min_control_bytes_, count_other_bytes(segments));
  if (count_other_bytes(segments) >= min_control_bytes_ + kHugePageSizeBytes) {
    log_release_failure(
        release_memory(get_descriptor_memory(shared_, {extent_count, config_.max_extent_count})));
    min_control_bytes_ = count_other_bytes(list_segment_usage());
  }
}

Status MemoryMonitor::release_excess_frames(std::uint32_t chunk_index, ExtentRange extents,
                                            const SegmentUsage& usage) {
  if (irreducible_usages_[chunk_index] == usage) return {};
  PAGEPOOL_ASSIGN(const ChunkReleaser releaser, ChunkReleaser::attach_chunk(shared_, chunk_index));
  const HugePageSet pinned_pages = find_pinned_huge_pages(shared_, extents);
  for (std::uint32_t extent = extents.first; extent < extents.end; ++extent) {
    PAGEPOOL_TRY(
        releaser.release_bytes(get_pool_bytes(config_, {extent, extent + 1}), pinned_pages));
    participant_.report_progress();
  }
  const bool is_irreducible = find_usage(list_segment_usage(), usage.identity) == usage;
  irreducible_usages_[chunk_index] = is_irreducible ? usage : SegmentUsage{};
  inspected_total_ = {};
  return {};
}

// The kernel does not say which pages of a segment it has swapped, so each extent gets its share.
void MemoryMonitor::record_swapped_frames(ExtentRange extents, std::uint64_t swapped_bytes) {
  const std::uint64_t missing_count =
      divide_rounding_up(swapped_bytes, extents.get_count() * kHugePageSizeBytes);
  for (std::uint32_t index = extents.first; index < extents.end; ++index) {
    shared_.header->resize.missing_huge_page_counts[index].store_maximum(missing_count);
  }
}

// A shrink does not wait for the thread. If that allocates a removed extent, a later step frees it.
void MemoryMonitor::restore_huge_pages(std::uint32_t extent_count) {
  const auto missing_counts =
      std::span(shared_.header->resize.missing_huge_page_counts).first(extent_count);
  if (const std::optional<Status> status = restoration_.take_result()) {
    if (*status && restored_extent_ < extent_count) {
      missing_counts[restored_extent_].store(*small_page_bytes_ / kHugePageSizeBytes);
    }
    if (*status && *small_page_bytes_ == 0) next_restoration_time_ = {};
  }
  if (restoration_.is_pending() || get_time() < next_restoration_time_) return;
  restored_extent_ =
      std::ranges::find_if(missing_counts, [](const auto& count) { return count.load() != 0; }) -
      missing_counts.begin();
  if (restored_extent_ == extent_count) return;
  next_restoration_time_ = get_time() + kRestorationRetryInterval;
  const Result<MemoryLimits> limits = read_memory_limits();
  if (!limits || !check_pool_memory(config_, *limits, /*extent_count=*/1, /*process_count=*/0,
                                    {.reserve_bytes = get_memory_reserve(config_, *limits)}))
    return;

  const std::uint32_t chunk_index = config_.get_chunk_index(restored_extent_);
  const SegmentInfo chunk = get_chunk_segment(shared_, chunk_index);
  const std::uint64_t offset_bytes =
      (restored_extent_ - config_.get_chunk_extents(chunk_index).first) * config_.extent_size_bytes;
  restoration_.start(
      [chunk, offset_bytes, size_bytes = config_.extent_size_bytes,
       result = small_page_bytes_]() -> Status {
        PAGEPOOL_ASSIGN(const SharedSegment segment, SharedSegment::attach(chunk));
        PAGEPOOL_ASSIGN(*result,
                        populate_memory(segment.get_range().subspan(offset_bytes, size_bytes),
                                        PageBacking::kTransparentHugePages));
        return {};
      },
      [] {});
}

}  // namespace pagepool
