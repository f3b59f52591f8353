#pragma once

#include <cstddef>
#include <span>

#include "layout/shared_state.h"
#include "pool/stopped_pool.h"
#include "sizing/memory_budget.h"

namespace pagepool {

// For the supervisor, after check_pool_memory() and before any other process attaches. Holds the
// chunks in `pool_range`, the addresses for the largest pool, and populates the frames and
// descriptors, or the first ones of a large pool. Then sets the allocation limit, the committed
// size and the first barrier. It blocks, and its threads have finished when it returns. The frames
// of the first `adopted_extent_count` extents are populated already.
Status create_initial_pool(const SharedState& shared, std::span<std::byte> pool_range,
                           CommittedSize size, std::uint32_t adopted_extent_count = 0,
                           SupervisorView view = {});

// For the supervisor, before any other process attaches. Tells the coordinator which of the adopted
// extents of `source` lack huge pages, and makes it free `excess_extents`, where an unfinished
// resize, a larger pool or a pin may have left memory.
void record_inherited_extents(const SharedState& shared, const StoppedPool& source,
                              std::uint32_t adopted_extent_count, ExtentRange excess_extents);

}  // namespace pagepool
