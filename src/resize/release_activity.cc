#include "resize/release_activity.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/failpoint.h"
#include "resize/admission.h"
#include "resize/population.h"

namespace pagepool {
namespace {

constexpr Duration kAttachRetryInterval = std::chrono::milliseconds(50);
constexpr std::uint64_t kMaxPunchBytes = 64 * kMiB;
// Visiting this many mappings takes about as long as freeing one huge page. On a busy host every
// punch appears slow, and with smaller slices the visits would multiply the release's CPU time.
constexpr std::uint32_t kProcessesPerPunchedPage = 200;

// A hole punch delays every attach, exit and change of access that involves its chunk, so each must
// be short. It also visits up to `process_count` mappings, such as those of idle processes,
// whatever its size, so it should not be smaller than necessary. The size starts at a minimum and
// doubles while that is cheap.
Status punch_in_slices(std::span<std::byte> range, std::uint32_t process_count,
                       Atomic<std::uint64_t>& released_bytes) {
  const std::uint64_t min_slice_bytes =
      std::min((process_count / kProcessesPerPunchedPage + 1) * kHugePageSizeBytes, kMaxPunchBytes);
  std::uint64_t slice_bytes = min_slice_bytes;
  Duration fixed_cost = Duration::max();
  while (!range.empty()) {
    const std::span<std::byte> slice = range.first(std::min(slice_bytes, range.size()));
    const TimePoint start_time = get_time();
    PAGEPOOL_TRY(release_memory(slice));
    const Duration duration = get_time() - start_time;
    PAGEPOOL_FAILPOINT("coordinator.after_punch");
    released_bytes.fetch_add(slice.size());
    range = range.subspan(slice.size());
    fixed_cost = std::min(fixed_cost, duration);
    slice_bytes = std::clamp(duration - fixed_cost < kWorkSlice ? slice_bytes * 2 : slice_bytes / 2,
                             min_slice_bytes, kMaxPunchBytes);
    sleep_for(kSlicePause);
  }
  return {};
}

}  // namespace

ReleaseActivity::ReleaseActivity(Participant& participant, ExtentRange extents)
    : shared_(participant.get_shared_state()),
      mapping_(participant.get_mapping()),
      extents_(extents),
      released_bytes_(std::make_shared<Atomic<std::uint64_t>>()) {}

Status ReleaseActivity::start_tasks() {
  const InstanceConfig& config = shared_.get_config();
  const std::uint32_t extents_per_chunk = config.get_extents_per_chunk();
  // A grow can roll back before it has its chunks.
  const std::uint32_t end_extent =
      std::min(extents_.end, shared_.header->chunks.held_count.load() * extents_per_chunk);
  PAGEPOOL_TRY(mapping_.attach_chunks(end_extent));
  std::vector<std::span<std::byte>> ranges;
  for (std::uint32_t extent = extents_.first; extent < end_extent;) {
    const std::uint32_t next_extent =
        std::min<std::uint32_t>(round_up(extent + 1, extents_per_chunk), end_extent);
    ranges.push_back(mapping_.get_extents(std::exchange(extent, next_extent), next_extent));
  }
  const std::size_t task_count = std::clamp<std::size_t>(ranges.size(), 1, get_resize_cpu_count());
  ranges.push_back(get_descriptor_memory(shared_, extents_));
  const std::uint32_t process_count = count_active_slots(shared_);
  for (std::size_t task_index = 0; task_index < task_count; ++task_index) {
    tasks_.emplace_back("release memory", [=, released_bytes = released_bytes_]() -> Status {
      for (std::size_t index = task_index; index < ranges.size(); index += task_count) {
        PAGEPOOL_TRY(punch_in_slices(ranges[index], process_count, *released_bytes));
      }
      return {};
    });
  }
  has_started_ = true;
  return {};
}

bool ReleaseActivity::stop_threads() {
  tasks_.remove_if([](RetriedTask& task) { return task.poll_success(); });
  return tasks_.empty();
}

ActivityState ReleaseActivity::run_step() {
  if (const Status status = has_started_ ? Status() : start_tasks(); !status) {
    log_error("cannot release memory: {}; retrying", status.error().message);
    return {.sleep_duration = kAttachRetryInterval};
  }
  const bool is_complete = stop_threads();
  const std::uint64_t frame_bytes = extents_.get_count() * shared_.get_config().extent_size_bytes;
  const std::uint64_t released_bytes = std::min(released_bytes_->load(), frame_bytes);
  return {.is_complete = is_complete,
          .completed_share = 1.0 * released_bytes / frame_bytes,
          .released_bytes = released_bytes};
}

}  // namespace pagepool
