#include "registry/slots.h"

#include "base/log.h"
#include "platform/process_exit.h"

namespace pagepool {

std::optional<SlotIndex> reserve_slot(const SharedState& shared, Role role, int pid,
                                      int wake_pipe_descriptor, SupervisorView view) {
  for (SlotIndex index = 0; index < shared.slots.size(); ++index) {
    ProcessSlot& slot = shared.slots[index];
    if (slot.state.load() != SlotState::kFree) continue;
    if (const Status status =
            shared.extend_table(GrowingTable::kHeldFrames, (index + 1) * sizeof(HeldFrames));
        !status) {
      log_error("cannot add a process slot: {}", status.error().message);
      break;
    }
    shared.header->used_slot_count.store_maximum(index + 1, view);
    slot.role.store(role, view);
    slot.pid.store(pid, view);
    slot.wake_pipe_descriptor.store(wake_pipe_descriptor, view);
    slot.incarnation.fetch_add(1, view);
    slot.state.store(SlotState::kReserved);
    return index;
  }
  return std::nullopt;
}

bool has_owner_ended(const ProcessSlot& slot) {
  const SlotState state = slot.state.load();
  return state != SlotState::kFree && state != SlotState::kReserved && !slot.liveness.is_held();
}

bool has_stale_liveness_lock(const ProcessSlot& slot) {
  const int thread_id = slot.liveness.get_holder_thread_id();
  const int pid = slot.pid.load();
  return thread_id != 0 && thread_id != pid && has_thread_exited(pid, thread_id);
}

void free_slot(ProcessSlot& slot, SupervisorView view) {
  slot.waiter.mode.store(WaitMode::kAwake);
  slot.wake_pipe_descriptor.store(-1, view);
  slot.incarnation.fetch_add(1, view);
  slot.step_count.store(round_up(slot.step_count.load(), 2));
  slot.arrived_generation.store(0);
  slot.mapped_generation.store(0);
  slot.state.store(SlotState::kFree);
  slot.pid.store(0, view);
}

}  // namespace pagepool
