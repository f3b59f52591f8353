#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"
#include "resize/activity.h"

namespace pagepool {

[[nodiscard]] std::uint32_t count_active_slots(const SharedState& shared);

// Makes every check that needs no change to the pool. If they pass, it sets the operation's
// estimated duration and timeout.
[[nodiscard]] std::optional<ResizeFailure> admit_resize(const SharedState& shared,
                                                        ResizeOperation& operation);

}  // namespace pagepool
