#pragma once

#include <cstdint>
#include <vector>

#include "layout/shared_state.h"

namespace pagepool {

// Publishes a barrier under a new epoch and resumes paused processes; it wakes no sleeping one.
// One resize publishes kStart (old size), kSwitch (new size) and kNone (new size). A rollback
// publishes kNone with the old size.
Barrier publish_barrier(const SharedState& shared, BarrierKind kind, std::uint32_t extent_count,
                        CoordinatorView view = {});

// Returns the active slots that have not arrived at `barrier`, which must be the published one.
// Arrives on behalf of each attached process that is at a safe point or, without
// `waits_for_attached`, anywhere. The barrier is complete as soon as one call returns no slot.
[[nodiscard]] std::vector<SlotIndex> collect_pending_slots(const SharedState& shared,
                                                           Barrier barrier,
                                                           bool waits_for_attached);

// Returns the generation that has, or would have after its commit, the size in `barrier`.
// The result is valid if `barrier` is still the published one afterwards.
[[nodiscard]] std::uint64_t get_barrier_generation(const SharedState& shared, Barrier barrier);

void record_arrival(ProcessSlot& slot, Barrier barrier, std::uint64_t generation);

}  // namespace pagepool
