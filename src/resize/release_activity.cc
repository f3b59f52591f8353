#include "resize/release_activity.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/failpoint.h"
#include "base/log.h"
#include "pacing/delay_budget.h"
#include "platform/cpu_load.h"
#include "resize/population.h"
#include "resize/retained_memory.h"

namespace pagepool {

// The extents of one chunk. A thread claims them for one hole punch at a time.
struct ReleasePart {
  [[nodiscard]] std::uint64_t count_remaining_bytes() const {
    return has_failed.load() ? 0 : end_offset_bytes - offset_bytes.load();
  }

  std::uint32_t recorded_end_extent = 0;  // Of the progress that shared memory shows.
  std::uint64_t end_offset_bytes = 0;
  bool is_whole_chunk = false;
  Atomic<std::uint64_t> offset_bytes;
  Atomic<bool> has_failed;
  Atomic<bool> is_claimed;
  std::optional<ChunkReleaser> releaser;
};

namespace {

// A hypervisor takes freed memory back after the punch has returned, which delays requests too. So
// a throttled thread is charged at least the time of this rate.
constexpr double kThrottledBytesPerSecond = 8.0 * kGiB;
// A punch visits every mapping of its chunk, which takes a fifth of the time for one extent.
constexpr std::uint32_t kUnthrottledPunchExtentCount = 4;

std::deque<ReleasePart> divide_into_parts(const InstanceConfig& config, ExtentRange extents) {
  std::deque<ReleasePart> parts;
  while (extents.first < extents.end) {
    const ExtentRange chunk = config.get_chunk_extents(config.get_chunk_index(extents.first));
    const std::uint32_t end_extent = std::min(extents.end, chunk.end);
    ReleasePart& part = parts.emplace_back();
    part.is_whole_chunk = chunk.first == extents.first;
    part.offset_bytes.store(extents.first * config.extent_size_bytes);
    part.end_offset_bytes = end_extent * config.extent_size_bytes;
    part.recorded_end_extent = std::exchange(extents.first, end_extent);
  }
  return parts;
}

}  // namespace

ExtentRange exclude_usable_extents(const SharedState& shared, ExtentRange extents) {
  const std::uint32_t usable_count = shared.header->mapping.usable_extent_count.load();
  return {std::clamp(usable_count, extents.first, extents.end), extents.end};
}

// Shared with the threads.
struct ReleaseActivity::Work {
  Work(const SharedState& shared_state, ExtentRange extents, const HugePageSet& held_pages)
      : shared(shared_state),
        config(shared.get_config()),
        descriptors(get_descriptor_memory(shared, exclude_usable_extents(shared, extents))),
        pinned_pages(find_pinned_huge_pages(shared, extents)),
        parts(divide_into_parts(config, extents)),
        thread_count(std::min<std::uint32_t>(parts.size(), count_usable_cpus())),
        budget(shared.header->pacing, WorkKind::kRelease, thread_count) {
    pinned_pages.insert(held_pages.begin(), held_pages.end());
  }

  [[nodiscard]] std::uint32_t count_unfinished_parts() const {
    return std::ranges::count_if(parts, &ReleasePart::count_remaining_bytes);
  }

  // The part with the most bytes left decides when the release ends.
  [[nodiscard]] ReleasePart* claim_largest_part() {
    ReleasePart& part = *std::ranges::max_element(parts, {}, [](const ReleasePart& candidate) {
      return candidate.is_claimed.load() ? 0 : candidate.count_remaining_bytes();
    });
    return part.is_claimed.exchange(true) ? nullptr : &part;
  }

  [[nodiscard]] bool is_throttled() const { return budget.get_concurrency() < thread_count; }

  // A hole punch delays each exit of a process that maps its chunk, and each attach if the chunk is
  // partly in use, so it must be short. It takes about as long per process for an extent on huge
  // pages as for 2 MiB on small ones.
  [[nodiscard]] std::uint64_t get_punch_size_bytes(const ReleasePart& part,
                                                   std::uint32_t extent) const {
    if (config.pool_backing == PageBacking::kSmallPages ||
        shared.header->resize.missing_huge_page_counts[extent].load() != 0) {
      return config.huge_page_size_bytes;
    }
    return config.extent_size_bytes *
           (part.is_whole_chunk && !is_throttled() ? kUnthrottledPunchExtentCount : 1);
  }

  Status punch_hole(ReleasePart& part) const {
    if (part.count_remaining_bytes() == 0) return {};
    const std::uint64_t offset_bytes = part.offset_bytes.load();
    const std::uint32_t extent = offset_bytes / config.extent_size_bytes;
    if (!part.releaser) {
      PAGEPOOL_ASSIGN(ChunkReleaser releaser,
                      ChunkReleaser::attach_chunk(shared, config.get_chunk_index(extent)));
      part.releaser.emplace(std::move(releaser));
    }
    const std::uint64_t end_offset_bytes = std::min(
        part.end_offset_bytes, round_up(offset_bytes + 1, get_punch_size_bytes(part, extent)));
    const TimePoint throttled_end_time =
        get_time() +
        from_seconds(1.0 * (end_offset_bytes - offset_bytes) / kThrottledBytesPerSecond);
    PAGEPOOL_TRY(part.releaser->release_bytes({offset_bytes, end_offset_bytes}, pinned_pages));
    PAGEPOOL_FAILPOINT("coordinator.after_punch");
    part.offset_bytes.store(end_offset_bytes);
    if (is_throttled()) sleep_for(std::max(throttled_end_time - get_time(), kSlicePause));
    return {};
  }

  Status run_thread(std::uint32_t thread_index) {
    const ScopedDiskCpuExclusion exclusion;
    Status result;
    const auto should_stop = [&] { return count_unfinished_parts() <= thread_index; };
    for (budget.wait_for_slice(thread_index, Duration::zero(), should_stop); !should_stop();) {
      const TimePoint start_time = get_time();
      if (ReleasePart* part = claim_largest_part()) {
        if (Status status = punch_hole(*part); !status) {
          part->has_failed.store(true);
          result = std::move(status);
        }
        part->is_claimed.store(false);
      }
      budget.wait_for_slice(thread_index, get_time() - start_time, should_stop);
    }
    return result;
  }

  // Every attach and exit involves the control segment, so these punches are the smallest.
  Status release_descriptors() {
    for (; !descriptors.empty(); descriptors = descriptors.subspan(kHugePageSizeBytes)) {
      const TimePoint start_time = get_time();
      PAGEPOOL_TRY(release_memory(descriptors.first(kHugePageSizeBytes)));
      budget.wait_for_slice(/*thread_index=*/0, get_time() - start_time, [] { return false; });
    }
    return {};
  }

  const SharedState& shared;
  const InstanceConfig& config;
  std::span<std::byte> descriptors;
  HugePageSet pinned_pages;
  std::deque<ReleasePart> parts;
  std::uint32_t thread_count;
  DelayBudget budget;
};

ReleaseActivity::ReleaseActivity(Participant& participant, ExtentRange extents,
                                 const HugePageSet& held_pages)
    : shared_(participant.get_shared_state()),
      extents_(extents),
      deadline_(shared_.header->resize.operation.load().get_deadline()),
      work_(std::make_shared<Work>(shared_, extents, held_pages)),
      tasks_(work_->thread_count) {
  record_retained_extents(shared_, extents);
  // A grow's successor releases the few slices that its predecessor had begun. Pacing the holes
  // around them would take longer than a coordinator lives while it is killed repeatedly.
  // A rollback with `held_pages` has already delayed its reply by waiting for them.
  if (shared_.header->resize.operation.load().phase == ResizePhase::kPrepare || !held_pages.empty())
    work_->budget.set_urgency(1);
  for (std::uint32_t index = 0; index < tasks_.size(); ++index)
    tasks_[index].start([work = work_, index] { return work->run_thread(index); }, [] {});
  tasks_.emplace_back().start([work = work_] { return work->release_descriptors(); }, [] {});
}

bool ReleaseActivity::stop_threads() {
  work_->budget.set_urgency(1);
  return run_step().is_complete;
}

ActivityState ReleaseActivity::run_step() {
  std::erase_if(tasks_, [](BackgroundTask& task) {
    const std::optional<Status> status = task.take_result();
    if (status && !*status) {
      log_warning("cannot release memory now: {}; it stays in release_pending_bytes",
                  status->error().message);
    }
    return status.has_value();
  });
  for (ReleasePart& part : work_->parts) {
    const std::uint32_t end_extent = part.offset_bytes.load() / work_->config.extent_size_bytes;
    const ExtentRange extents{std::exchange(part.recorded_end_extent, end_extent), end_extent};
    record_retained_pages(shared_, extents, work_->pinned_pages);
    released_extent_count_ += extents.get_count();
  }
  const double completed_share = 1.0 * released_extent_count_ / std::max(extents_.get_count(), 1U);
  work_->budget.report_progress(completed_share, deadline_);
  return {.is_complete = tasks_.empty(),
          .sleep_duration = 4 * kPollInterval,
          .completed_share = completed_share};
}

}  // namespace pagepool
