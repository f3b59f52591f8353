#pragma once

#include <span>

#include "supervisor/instance.h"
#include "supervisor/restart/handover.h"

namespace pagepool {

// Returns what a worker needs to continue the connection. No worker or service may be using it. A
// request that has not completed is left out, so it runs again from the input.
[[nodiscard]] SavedConnection save_connection(const RunningInstance& instance, ChannelIndex index,
                                              int descriptor);

// The inverse, for a channel that was never used. `buffer_file` has the bytes of `saved`.
void restore_connection(const RunningInstance& instance, ChannelIndex index,
                        const SavedConnection& saved, std::span<const std::byte> buffer_file);

}  // namespace pagepool
