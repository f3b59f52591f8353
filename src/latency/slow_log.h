#pragma once

#include <vector>

#include "layout/latency_state.h"

// The recent slow requests of all processes. No function waits for another process.

namespace pagepool {

// Sets the id and the checksum of `request`, and stores it.
void append_slow_request(LatencyState& state, Duration threshold, SlowRequest request);

// Returns the complete entries, newest first.
[[nodiscard]] std::vector<SlowRequest> list_slow_requests(const LatencyState& state);

void reset_slow_log(LatencyState& state);

}  // namespace pagepool
