#include "resize/process_activities.h"

#include <algorithm>

#include "registry/barrier.h"
#include "registry/pool_mapping.h"

namespace pagepool {
namespace {

// The CPU time of one wake-up, in the waker and the woken process together.
constexpr Duration kWakeCost = std::chrono::microseconds(40);
// A change of access holds the segment's mapping lock for about 10 us. If all processes ask for it
// at once, they queue for 6 to 300 ms (journal/resize-latency.md).
constexpr Duration kAdmissionInterval = std::chrono::microseconds(100);
// A poll that comes late admits no more processes than this.
constexpr int kMaxAdmissionBurst = 16;
// For this long per slot, a round admits no process while another one changes its access.
constexpr Duration kMaxBackpressurePerSlot = std::chrono::microseconds(500);
// Processes that make no step within this time are too few per second to form a queue.
constexpr Duration kMaxRevocationWait = std::chrono::milliseconds(40);
// A grow waits this long at each barrier for an attached process that is inside a step.
constexpr Duration kMaxAttachedArrivalWait = std::chrono::milliseconds(200);
// An unmap round ends once the processes together spend less than a tenth of a window on
// unmapping: the release, which has a CPU of its own, then drops their entries much sooner.
constexpr Duration kMinUnmapWindow = std::chrono::milliseconds(10);
// The window grows with the remaining work, so that one short stall does not end a long round.
constexpr Duration kUnmapWindowPerExtent = std::chrono::nanoseconds(100);

}  // namespace

WakeRound::WakeRound(const SharedState& shared, Waker& waker, bool includes_server_processes)
    : shared_(shared),
      waker_(waker),
      includes_server_processes_(includes_server_processes),
      slot_count_(shared.get_used_slots().size()),
      barrier_(shared.header->barrier.current.load()),
      next_admission_time_(get_time() - kPollInterval) {
  shared.header->barrier.backpressure_end_time.store(get_time() +
                                                     slot_count_ * kMaxBackpressurePerSlot);
}

bool WakeRound::has_barrier_work(const ProcessSlot& slot) const {
  if (slot.state.load() != SlotState::kActive) return false;
  if (slot.role.load() == Role::kAttached) {
    return barrier_.kind == BarrierKind::kNone ||
           barrier_.extent_count > shared_.header->barrier.committed.load().extent_count;
  }
  return includes_server_processes_ && slot.arrived_epoch.load() < barrier_.epoch;
}

ActivityState WakeRound::run_step() {
  const bool is_paced = shared_.get_config().barrier_mode == BarrierMode::kConcurrent ||
                        barrier_.kind == BarrierKind::kNone;
  const TimePoint now = get_time();
  if (shared_.header->barrier.has_backpressure(now)) return {};
  next_admission_time_ =
      std::max(next_admission_time_, now - kMaxAdmissionBurst * kAdmissionInterval);
  Atomic<std::uint32_t>& admitted_slot_count = shared_.header->barrier.admitted_slot_count;
  // A process that joins later arrives by itself, so one pass over the slots is enough.
  while (next_slot_index_ < slot_count_) {
    if (is_paced && next_admission_time_ > now) return {};
    const SlotIndex slot_index = next_slot_index_++;
    const ProcessSlot& slot = shared_.slots[slot_index];
    if (!has_barrier_work(slot)) continue;
    next_admission_time_ += kAdmissionInterval;
    admitted_slot_count.store_maximum(next_slot_index_);
    if (slot.role.load() != Role::kAttached) waker_.wake_slot(slot_index);
    if (get_time() - now >= kWorkSlice) {
      return {.sleep_duration = is_paced ? kSlicePause : Duration::zero()};
    }
  }
  admitted_slot_count.store_maximum(kAllSlotsAdmitted);
  return {.is_complete = true};
}

ActivityState RevocationWait::run_step() {
  ActivityState state = wake_round_.run_step();
  if (!state.is_complete) return state;
  deadline_ = std::min(deadline_, get_time() + kMaxRevocationWait);
  const std::uint64_t generation = shared_.header->barrier.committed.load().generation;
  const auto is_pending = [generation](const ProcessSlot& slot) {
    return slot.state.load() == SlotState::kActive && slot.mapped_generation.load() < generation;
  };
  return {.is_complete = get_time() >= deadline_ ||
                         std::ranges::none_of(shared_.get_used_slots(), is_pending)};
}

BarrierWait::BarrierWait(const SharedState& shared, Waker& waker, bool is_grow)
    : shared_(shared),
      wake_round_(shared, waker),
      attached_deadline_(is_grow ? get_time() + kMaxAttachedArrivalWait : TimePoint::max()) {}

ActivityState BarrierWait::run_step() {
  ActivityState state = wake_round_.run_step();
  state.waiting_slots =
      collect_pending_slots(shared_, shared_.header->barrier.current.load(),
                            /*waits_for_attached=*/get_time() < attached_deadline_);
  const bool are_all_woken = state.is_complete;
  state.is_complete = are_all_woken && state.waiting_slots.empty();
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
