#include "resize/barrier_wait.h"

#include "registry/barrier.h"

namespace pagepool {
namespace {

// The CPU time of one wake-up, in the waker and the woken process together.
constexpr Duration kWakeCost = std::chrono::microseconds(40);

}  // namespace

BarrierWait::BarrierWait(const SharedState& shared, Waker& waker, bool waits_for_attached)
    : shared_(shared),
      waker_(waker),
      waits_for_attached_(waits_for_attached),
      budget_(shared.header->pacing, WorkKind::kMappingChange, /*max_concurrency=*/1) {
  budget_.set_urgency(0.5);  // A grow serves nothing from its new memory before both barriers.
}

bool BarrierWait::wake_processes(std::span<const SlotIndex> sorted_indexes) {
  const bool is_paced = shared_.get_config().barrier_mode == BarrierMode::kConcurrent;
  const TimePoint deadline = get_time() + kWorkSlice;
  // A process that joins later arrives by itself, so one pass over the slots is enough.
  for (const SlotIndex index : sorted_indexes) {
    if (index < next_slot_index_ || shared_.slots[index].role.load() == Role::kAttached) continue;
    if (is_paced && budget_.acquire_slice() > Duration::zero()) return false;
    waker_.wake_slot(index);
    budget_.charge_time(kWakeCost);
    next_slot_index_ = index + 1;
    if (is_paced && get_time() >= deadline) return false;
  }
  return true;
}

ActivityState BarrierWait::run_step() {
  ActivityState state{.waiting_slots = collect_pending_slots(
                          shared_, shared_.header->barrier.current.load(), waits_for_attached_)};
  state.is_complete = state.waiting_slots.empty();
  shared_.header->resize.is_barrier_due.store(!state.is_complete &&
                                              wake_processes(state.waiting_slots));
  state.completed_share = 1 - 1.0 * state.waiting_slots.size() / shared_.get_used_slots().size();
  return state;
}

}  // namespace pagepool
