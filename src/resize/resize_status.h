#pragma once

#include <string>

#include "layout/shared_state.h"

namespace pagepool {

// Lock-free views of the coordinator's state, for any process. They need no slot and no step.
// Counters for metrics are in ResizeState::statistics.

// Returns a JSON object with these members of the status: `generation`, `pool_bytes`, `resize`,
// `last_resize`, `release_pending_bytes`, `unpopulated_bytes`, `is_remapping`,
// `required_memory_bytes`, `small_page_bytes`, `available_memory_bytes`, `memory_pressure_percent`
// and `miss_ratio_curve`.
[[nodiscard]] std::string format_resize_status(const SharedState& shared);

}  // namespace pagepool
