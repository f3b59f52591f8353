#pragma once

#include <chrono>

#include "base/units.h"

namespace pagepool {

using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Returns CLOCK_MONOTONIC, which is comparable between processes.
[[nodiscard]] TimePoint get_time();

// Returns the time since 1970, for display only: it can jump.
[[nodiscard]] Duration get_unix_time();

void sleep_for(Duration duration);

}  // namespace pagepool
