#include "registry/barrier.h"

#include "platform/wait.h"

namespace pagepool {

Barrier publish_barrier(const SharedState& shared, BarrierKind kind, std::uint32_t extent_count,
                        CoordinatorView view) {
  BarrierState& state = shared.header->barrier;
  const Barrier barrier{
      .epoch = state.current.load().epoch + 1U, .kind = kind, .extent_count = extent_count};
  state.current.store(barrier, view);
  state.change_count.fetch_add(1);
  wake_futex(state.change_count);
  return barrier;
}

std::vector<SlotIndex> collect_pending_slots(const SharedState& shared, Barrier barrier,
                                             bool waits_for_attached) {
  std::vector<SlotIndex> pending_slots;
  const std::span<ProcessSlot> slots = shared.get_used_slots();
  for (SlotIndex index = 0; index < slots.size(); ++index) {
    ProcessSlot& slot = slots[index];
    if (slot.state.load() != SlotState::kActive || slot.arrived_epoch.load() >= barrier.epoch ||
        !slot.liveness.is_held()) {
      continue;
    }
    if (slot.role.load() == Role::kAttached &&
        (!waits_for_attached || slot.step_count.load() % 2 == 0)) {
      record_arrival(slot, barrier, get_barrier_generation(shared, barrier));
    } else {
      pending_slots.push_back(index);
    }
  }
  return pending_slots;
}

std::uint64_t get_barrier_generation(const SharedState& shared, Barrier barrier) {
  const CommittedSize committed = shared.header->barrier.committed.load();
  return committed.generation + (barrier.extent_count == committed.extent_count ? 0 : 1);
}

void record_arrival(ProcessSlot& slot, Barrier barrier, std::uint64_t generation) {
  slot.arrived_generation.store_maximum(generation);
  slot.arrived_epoch.store_maximum(barrier.epoch);
}

}  // namespace pagepool
