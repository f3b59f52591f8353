#include "resize/process_activities.h"

#include <algorithm>

#include "registry/barrier.h"
#include "registry/pool_mapping.h"

namespace pagepool {
namespace {

// The CPU time of one wake-up, in the waker and the woken process together.
constexpr Duration kWakeCost = std::chrono::microseconds(40);
// A round takes at most this share of --stall-timeout, however many processes there are.
constexpr int kWakeRoundsPerStallTimeout = 10;
// An unmap round ends once the processes together spend less than a tenth of this window on
// unmapping: the release, which has a CPU of its own, then drops their entries much sooner.
constexpr Duration kUnmapWindow = std::chrono::milliseconds(10);
constexpr std::uint32_t kMinRequestsPerWindow = kUnmapWindow / 10 / kUnmapSlice;

}  // namespace

WakeRound::WakeRound(const SharedState& shared, Waker& waker)
    : shared_(shared),
      waker_(waker),
      barrier_(shared.header->barrier.current.load()),
      start_time_(get_time()),
      wakes_per_second_(std::max(get_resize_cpu_count() / to_seconds(kWakeCost),
                                 shared.get_used_slots().size() * kWakeRoundsPerStallTimeout /
                                     to_seconds(shared.get_config().stall_timeout))) {}

ActivityState WakeRound::run_step() {
  const bool is_paced = shared_.get_config().barrier_mode == BarrierMode::kConcurrent ||
                        barrier_.kind == BarrierKind::kNone;
  const TimePoint now = get_time();
  const double max_wake_count = to_seconds(now - start_time_ + kPollInterval) * wakes_per_second_;
  ActivityState state{.waiting_slots = collect_pending_slots(shared_, barrier_)};
  // A process that joins later arrives by itself, so one pass over the slots is enough.
  for (const SlotIndex slot_index : state.waiting_slots) {
    if (slot_index < next_slot_index_) continue;
    if (is_paced && wake_count_ >= max_wake_count) return state;
    if (shared_.slots[slot_index].role.load() != Role::kAttached) waker_.wake_slot(slot_index);
    ++wake_count_;
    next_slot_index_ = slot_index + 1;
    if (get_time() - now >= kWorkSlice) {
      state.sleep_duration = is_paced ? kSlicePause : Duration::zero();
      return state;
    }
  }
  state.is_complete = true;
  return state;
}

ActivityState BarrierWait::run_step() {
  ActivityState state = wake_round_.run_step();
  const bool are_all_woken = std::exchange(state.is_complete, state.waiting_slots.empty());
  shared_.header->resize.is_barrier_due.store(are_all_woken && !state.is_complete);
  state.completed_share = 1 - 1.0 * state.waiting_slots.size() / shared_.get_used_slots().size();
  return state;
}

UnmapRound::UnmapRound(const SharedState& shared, Waker& waker, std::uint32_t retained_extent_count,
                       TimePoint deadline)
    : shared_(shared),
      waker_(waker),
      retained_extent_count_(retained_extent_count),
      deadline_(deadline),
      cpu_count_(get_resize_cpu_count()),
      last_poll_time_(get_time() - kPollInterval),
      window_start_time_(get_time()) {}

ActivityState UnmapRound::run_step() {
  // On a busy host the polls come late, so the budget follows the elapsed time.
  const TimePoint now = get_time();
  const Duration interval =
      std::clamp(now - std::exchange(last_poll_time_, now), kPollInterval, kUnmapWindow / 2);
  const std::uint32_t max_request_count = cpu_count_ * interval / (kUnmapSlice + kWakeCost);
  const std::span<ProcessSlot> slots = shared_.get_used_slots();
  const SlotIndex first_slot_index = next_slot_index_;
  std::uint64_t remaining_extent_count = 0;
  std::uint32_t request_count = 0;
  for (SlotIndex offset = 0; offset < slots.size(); ++offset) {
    const SlotIndex slot_index = (first_slot_index + offset) % slots.size();
    ProcessSlot& slot = slots[slot_index];
    const std::uint32_t touched_extent_count = slot.touched_extent_count.load();
    if (touched_extent_count <= retained_extent_count_ || slot.state.load() != SlotState::kActive) {
      continue;
    }
    remaining_extent_count += touched_extent_count - retained_extent_count_;
    if (request_count == max_request_count || slot.is_unmap_requested.load()) continue;
    slot.is_unmap_requested.store(true);
    if (slot.role.load() != Role::kAttached) waker_.wake_slot(slot_index);
    ++request_count;
    next_slot_index_ = slot_index + 1;
  }

  if (remaining_extent_count == 0 || now >= deadline_) return {.is_complete = true};
  window_request_count_ += request_count;
  // A poll that reached its limit shows that the coordinator was the slow party.
  if (now - window_start_time_ >= kUnmapWindow && request_count < max_request_count) {
    if (window_request_count_ < kMinRequestsPerWindow) return {.is_complete = true};
    window_start_time_ = now;
    window_request_count_ = 0;
  }
  initial_extent_count_ = std::max(initial_extent_count_, remaining_extent_count);
  return {.completed_share = 1 - 1.0 * remaining_extent_count / initial_extent_count_};
}

}  // namespace pagepool
