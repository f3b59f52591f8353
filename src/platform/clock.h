#pragma once

#include <chrono>

#include "base/units.h"

namespace pagepool {

using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Returns CLOCK_MONOTONIC, which is comparable between processes.
[[nodiscard]] TimePoint get_time();

void sleep_for(Duration duration);

}  // namespace pagepool
