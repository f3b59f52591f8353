#pragma once

#include <cstddef>
#include <span>

#include "layout/shared_state.h"
#include "sizing/memory_budget.h"

namespace pagepool {

// For the supervisor, after check_pool_memory() and before any other process attaches. Holds the
// chunks in `pool_range`, the addresses for the largest pool, and populates the frames and
// descriptors, or the first ones of a large pool. Then sets the allocation limit, the committed
// size and the first barrier. It blocks, and its threads have finished when it returns.
Status create_initial_pool(const SharedState& shared, std::span<std::byte> pool_range,
                           CommittedSize size, SupervisorView view = {});

}  // namespace pagepool
