#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"
#include "resize/activity.h"
#include "sizing/memory_budget.h"
#include "storage/data_paths.h"

namespace pagepool {

[[nodiscard]] std::uint32_t count_active_slots(const SharedState& shared);

// Returns the operation for `request` at the current size, in its first phase.
[[nodiscard]] ResizeOperation make_operation(const SharedState& shared, ResizeRequest request,
                                             ResizeCause cause = ResizeCause::kRequest);

// Returns the terms of a grow from the committed size to `extent_count`.
[[nodiscard]] AdmissionTerms get_grow_terms(const SharedState& shared, const MemoryLimits& limits,
                                            std::uint32_t extent_count);

// Returns the largest size to which the pool can grow with a margin, or else the committed size.
[[nodiscard]] std::uint32_t find_largest_extent_count(const SharedState& shared,
                                                      const MemoryLimits& limits);

// Makes every check that needs no change to the pool. If they pass, it sets the operation's
// estimated duration and timeout.
[[nodiscard]] std::optional<ResizeFailure> admit_resize(const SharedState& shared,
                                                        const DataPaths& paths,
                                                        ResizeOperation& operation);

}  // namespace pagepool
