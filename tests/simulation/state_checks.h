#pragma once

#include <string>

#include "simulation/workload.h"

// Checks of the instance's shared memory. Each is atomic.
namespace pagepool::simulation {

// Generations never go back, skip none and have one size each.
void check_committed_size(Workload& workload);

// After the reply to a resize, the frames, the memory and the processes have the committed size.
void check_settled_pool(const SharedState& shared, bool is_committed);

// Whether release_pending_bytes is above 0 between resizes.
[[nodiscard]] bool has_retained_memory(const SharedState& shared);
// The same, for memory that no pin needs.
[[nodiscard]] bool has_unpinned_retained_memory(const SharedState& shared);

// An instance without clients or faults has leaked no frame, pin, slot or page table node.
void check_for_leaks(const SharedState& shared);

// For the report of a hang.
[[nodiscard]] std::string describe_state(const SharedState& shared);

}  // namespace pagepool::simulation
