#include "resize/unmap_round.h"

#include <algorithm>
#include <utility>

#include "registry/pool_mapping.h"

namespace pagepool {
namespace {

// The CPU time of one wake-up, in the waker and the woken process together.
constexpr Duration kWakeCost = std::chrono::microseconds(40);
// An unmap round ends once the processes together spend less than a tenth of a window on
// unmapping: the release, which has a CPU of its own, then drops their entries much sooner.
constexpr Duration kMinUnmapWindow = std::chrono::milliseconds(10);
// The window grows with the remaining work, so that one short stall does not end a long round.
constexpr Duration kUnmapWindowPerExtent = std::chrono::nanoseconds(100);

}  // namespace

UnmapRound::UnmapRound(const SharedState& shared, Waker& waker, std::uint32_t retained_extent_count,
                       TimePoint deadline)
    : shared_(shared),
      waker_(waker),
      retained_extent_count_(retained_extent_count),
      deadline_(deadline),
      // With hugetlb, unmapping holds the segment's mapping lock exclusively.
      cpu_count_(
          shared.get_config().pool_backing == PageBacking::kHugetlb ? 1 : get_resize_cpu_count()),
      last_poll_time_(get_time() - kPollInterval),
      window_start_time_(get_time()) {}

ActivityState UnmapRound::run_step() {
  // On a busy host the polls come late, so the budget follows the elapsed time.
  const TimePoint now = get_time();
  const Duration interval =
      std::clamp(now - std::exchange(last_poll_time_, now), kPollInterval, kMinUnmapWindow / 2);
  const std::uint32_t max_request_count = cpu_count_ * interval / (kUnmapSlice + kWakeCost);
  const std::span<ProcessSlot> slots = shared_.get_used_slots();
  const SlotIndex first_slot_index = next_slot_index_;
  std::uint64_t remaining_extent_count = 0;
  std::uint32_t request_count = 0;
  const std::uint32_t previous_running_count = std::exchange(running_count_, 0);
  for (SlotIndex offset = 0; offset < slots.size(); ++offset) {
    const SlotIndex slot_index = (first_slot_index + offset) % slots.size();
    ProcessSlot& slot = slots[slot_index];
    const std::uint32_t touched_extent_count = slot.touched_extent_count.load();
    if (touched_extent_count <= retained_extent_count_ || slot.state.load() != SlotState::kActive) {
      continue;
    }
    remaining_extent_count += touched_extent_count - retained_extent_count_;
    if (slot.is_unmap_requested.load()) {
      running_count_ += slot.step_count.load() % 2;
      continue;
    }
    if (request_count + previous_running_count >= max_request_count) continue;
    slot.is_unmap_requested.store(true);
    if (slot.role.load() != Role::kAttached) waker_.wake_slot(slot_index);
    ++request_count;
    next_slot_index_ = slot_index + 1;
  }

  if (remaining_extent_count == 0 || now >= deadline_) return {.is_complete = true};
  window_request_count_ += request_count;
  const Duration window = kMinUnmapWindow + kUnmapWindowPerExtent * remaining_extent_count;
  // A poll that reached its limit shows that the coordinator was the slow party.
  if (now - window_start_time_ >= window && request_count < max_request_count) {
    if (window_request_count_ < window / 10 / kUnmapSlice) return {.is_complete = true};
    window_start_time_ = now;
    window_request_count_ = 0;
  }
  initial_extent_count_ = std::max(initial_extent_count_, remaining_extent_count);
  return {.completed_share = 1 - 1.0 * remaining_extent_count / initial_extent_count_};
}

}  // namespace pagepool
