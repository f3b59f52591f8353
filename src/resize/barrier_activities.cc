#include "resize/barrier_activities.h"

#include <algorithm>

#include "registry/barrier.h"

namespace pagepool {
namespace {

// A change of access holds the segment's mapping lock for about 10 us. If all processes ask for it
// at once, they queue for 6 to 300 ms (journal/resize-latency.md).
constexpr Duration kAdmissionInterval = std::chrono::microseconds(100);
// A poll that comes late admits no more processes than this.
constexpr int kMaxAdmissionBurst = 16;
// For this long per slot, a round admits no process while another one changes its access.
constexpr Duration kMaxBackpressurePerSlot = std::chrono::microseconds(500);
// A grow waits this long at each barrier for an attached process that is inside a step.
constexpr Duration kMaxAttachedArrivalWait = std::chrono::milliseconds(200);

}  // namespace

WakeRound::WakeRound(const SharedState& shared, Waker& waker)
    : shared_(shared),
      waker_(waker),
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
  return slot.arrived_epoch.load() < barrier_.epoch;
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

}  // namespace pagepool
