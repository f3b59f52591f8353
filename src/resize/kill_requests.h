#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "layout/shared_state.h"

namespace pagepool {

// The exchange between the coordinator and the supervisor, which alone kills. No call blocks.

// For the supervisor. Whether a server process that has not arrived at the barrier, which the
// caller loaded before this call, has work. False until the coordinator has woken all of them, so
// a stalled coordinator gets no sleeping process killed.
[[nodiscard]] inline bool are_arrivals_due(const SharedState& shared) {
  return shared.header->resize.is_barrier_due.load();
}

// For the supervisor, which polls it. Returns the active slots whose pins have delayed a shrink
// beyond the pin timeout, each once. Kill their owners, with the cause "pin_timeout".
[[nodiscard]] std::vector<SlotIndex> take_kill_requests(const SharedState& shared);

// The same for the pids of processes that hold such pins in an earlier start.
[[nodiscard]] std::vector<int> take_inherited_kill_requests(const SharedState& shared);

// For the supervisor. Reports that it may not kill the slot's owner. A resize that waits for that
// owner, now or later, rolls back.
void report_kill_denied(const SharedState& shared, SlotIndex slot_index, SupervisorView view = {});

// For the supervisor. Adds a kill or a crash to the history. `cause` is a stable code such as
// "stall_timeout", of at most 63 characters.
void record_kill(const SharedState& shared, int pid, Role role, std::string_view cause,
                 SupervisorView view = {});

// For the coordinator. Replaces the pending kill requests; an empty list withdraws them.
void request_kills(const SharedState& shared, std::span<const SlotOwner> owners,
                   std::span<const int> inherited_pids = {});

// For the coordinator. Sets ProcessSlot::blocks_resize in exactly the slots of `sorted_indexes`.
// The watchdog kills no other attached process.
void mark_blocking_slots(const SharedState& shared, std::span<const SlotIndex> sorted_indexes);

// For the coordinator. Whether report_kill_denied() was called for the slot's current owner.
[[nodiscard]] bool is_kill_denied(const SharedState& shared, SlotIndex slot_index);

}  // namespace pagepool
