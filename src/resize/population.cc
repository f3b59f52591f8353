#include "resize/population.h"

#include <algorithm>
#include <utility>

#include "platform/cpu_load.h"
#include "registry/pool_chunks.h"

namespace pagepool {
namespace {

// Transparent huge pages are created this many bytes at a time. It divides the size of an extent.
constexpr std::uint64_t kCollapseBytes = 16 * kMiB;

std::uint64_t get_population_slice_bytes(const InstanceConfig& config, std::uint32_t thread_count) {
  // A small host rarely has an idle CPU, so requests would wait for a whole slice.
  const bool is_large =
      config.pool_backing == PageBacking::kTransparentHugePages && thread_count > 2;
  return std::min(is_large ? kCollapseBytes : kHugePageSizeBytes, config.extent_size_bytes);
}

// Returns how many bytes of `range` did not get the huge pages that `backing` asks for.
Result<std::uint64_t> populate_range(std::span<std::byte> range, PageBacking backing) {
  if (range.empty()) return 0;
  PAGEPOOL_ASSIGN(const std::uint64_t missing_bytes, populate_memory(range, backing));
  // Otherwise detaching the chunk would drop millions of entries in one system call.
  if (missing_bytes != 0 || backing == PageBacking::kSmallPages) {
    PAGEPOOL_TRY(drop_page_table_entries(range));
  }
  return missing_bytes;
}

}  // namespace

// Shared with the threads, which may outlive the Population.
struct Population::Work {
  struct ExtentProgress {
    Atomic<std::uint64_t> completed_bytes;
    Atomic<std::uint8_t> missing_huge_page_count;
  };

  // Each thread attaches its current chunk at addresses of its own.
  struct Attachment {
    ExtentRange extents{};
    std::optional<SharedSegment> segment;
  };

  Work(const SharedState& shared_state, ExtentRange extent_range, std::uint32_t thread_count)
      : shared(shared_state),
        config(shared.get_config()),
        extents(extent_range),
        slice_bytes(get_population_slice_bytes(config, thread_count)),
        budget(shared.header->pacing, WorkKind::kPopulation, thread_count),
        progress(extents.get_count()) {}

  Status populate_slice(Attachment& chunk, std::uint32_t extent, std::uint64_t offset_bytes) {
    if (extent >= chunk.extents.end) {
      const std::uint32_t chunk_index = config.get_chunk_index(extent);
      PAGEPOOL_ASSIGN(SharedSegment segment,
                      SharedSegment::attach(get_chunk_segment(shared, chunk_index)));
      if (config.pool_backing == PageBacking::kTransparentHugePages) {
        PAGEPOOL_TRY(request_huge_pages(segment.get_range()));
      }
      chunk.extents = config.get_chunk_extents(chunk_index);
      chunk.segment.emplace(std::move(segment));
    }
    if (offset_bytes == 0) {
      PAGEPOOL_TRY(populate_range(get_descriptor_memory(shared, {extent, extent + 1}),
                                  config.metadata_backing));
    }
    offset_bytes += (extent - chunk.extents.first) * config.extent_size_bytes;
    PAGEPOOL_ASSIGN(const std::uint64_t missing_bytes,
                    populate_range(chunk.segment->get_range().subspan(offset_bytes, slice_bytes),
                                   config.pool_backing));
    if (missing_bytes != 0 && config.requires_huge_pages) {
      return make_error(ErrorCode::kResourceExhausted,
                        "--huge-pages is require, and the kernel has no free transparent huge "
                        "page; free or compact memory (vm.compact_memory), or use hugetlb");
    }
    small_page_bytes.fetch_add(missing_bytes);
    ExtentProgress& extent_progress = progress[extent - extents.first];
    extent_progress.missing_huge_page_count.fetch_add(missing_bytes / kHugePageSizeBytes);
    extent_progress.completed_bytes.fetch_add(slice_bytes);
    return {};
  }

  [[nodiscard]] std::uint32_t get_extent(std::uint64_t position_bytes) const {
    return extents.first + position_bytes / config.extent_size_bytes;
  }

  Status populate_slices(std::uint32_t thread_index, bool is_paced) {
    const auto should_stop = [this] {
      return is_cancelled.load() || get_extent(claimed_bytes.load()) >= extents.end;
    };
    const ScopedDiskCpuExclusion exclusion;
    Attachment chunk;
    for (Duration busy_time{}; !should_stop();) {
      if (is_paced) budget.wait_for_slice(thread_index, busy_time, should_stop);
      const TimePoint start_time = get_time();
      for (busy_time = {}; busy_time < kWorkSlice; busy_time = get_time() - start_time) {
        const std::uint64_t position_bytes = claimed_bytes.fetch_add(slice_bytes);
        if (is_cancelled.load() || get_extent(position_bytes) >= extents.end) return {};
        PAGEPOOL_TRY(populate_slice(chunk, get_extent(position_bytes),
                                    position_bytes % config.extent_size_bytes));
      }
    }
    return {};
  }

  const SharedState& shared;
  const InstanceConfig& config;
  ExtentRange extents;
  std::uint64_t slice_bytes;
  DelayBudget budget;
  std::vector<ExtentProgress> progress;
  Atomic<std::uint64_t> claimed_bytes{};
  Atomic<std::uint64_t> small_page_bytes{};
  Atomic<bool> is_cancelled{};
};

Population::Population(const SharedState& shared, ExtentRange extents, std::uint32_t thread_count,
                       bool is_paced)
    : work_(std::make_shared<Work>(shared, extents, thread_count)),
      tasks_(std::min<std::uint64_t>(
          thread_count,
          extents.get_count() * work_->config.extent_size_bytes / work_->slice_bytes)) {
  for (std::uint32_t index = 0; index < tasks_.size(); ++index) {
    tasks_[index].start(
        [work = work_, index, is_paced] {
          Status status = work->populate_slices(index, is_paced);
          if (!status) work->is_cancelled.store(true);
          return status;
        },
        [] {});
  }
}

void Population::cancel() { work_->is_cancelled.store(true); }

DelayBudget& Population::get_budget() { return work_->budget; }

std::optional<Status> Population::poll_result() {
  for (; !tasks_.empty(); tasks_.pop_back()) {
    const std::optional<Status> status = tasks_.back().take_result();
    if (!status) return std::nullopt;
    if (!*status) result_ = *status;
  }
  return result_;
}

std::uint32_t Population::count_remaining_extents() const {
  const std::uint32_t count = work_->extents.get_count();
  return count -
         std::min<std::uint64_t>(count, divide_rounding_up(work_->claimed_bytes.load(),
                                                           work_->config.extent_size_bytes));
}

std::uint32_t Population::take_populated_extents() {
  std::uint32_t index = taken_extent_count_;
  for (; index < work_->progress.size() &&
         work_->progress[index].completed_bytes.load() == work_->config.extent_size_bytes;
       ++index) {
    work_->shared.header->resize.missing_huge_page_counts.at(work_->extents.first + index)
        .store_release(work_->progress[index].missing_huge_page_count.load());
  }
  return index - std::exchange(taken_extent_count_, index);
}

std::uint64_t Population::get_small_page_bytes() const { return work_->small_page_bytes.load(); }

}  // namespace pagepool
