#pragma once

#include <optional>

#include "layout/shared_state.h"

namespace pagepool {

// The supervisor's side of the process slots.

// Reserves the lowest free slot, if there is one. `pid` may be 0 and stored after fork().
[[nodiscard]] std::optional<SlotIndex> reserve_slot(const SharedState& shared, Role role, int pid,
                                                    int wake_pipe_descriptor,
                                                    SupervisorView view = {});

// Whether the owner joined and has since left, exited or been killed. False for a reserved slot,
// whose owner's death the supervisor learns from waitpid or from its socket.
[[nodiscard]] bool has_owner_ended(const ProcessSlot& slot);

// Whether the liveness lock names a thread that no longer exists. The kernel does not release it if
// a thread other than the main one calls execve(2). For such a holder this makes a system call.
[[nodiscard]] bool has_stale_liveness_lock(const ProcessSlot& slot);

// Makes has_owner_ended() true for a slot that is still reserved, and leaves any other unchanged.
inline void cancel_reservation(ProcessSlot& slot) {
  slot.state.compare_and_swap(SlotState::kReserved, SlotState::kFenced);
}

// Makes has_owner_ended() true for a slot whose process has exited.
inline void record_owner_exit(ProcessSlot& slot) {
  cancel_reservation(slot);
  slot.liveness.release_after_exit();
}

// Frees a slot whose frames have been reclaimed. Close its wake pipe only afterwards.
void free_slot(ProcessSlot& slot, SupervisorView view = {});

}  // namespace pagepool
