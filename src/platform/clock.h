#pragma once

#include <chrono>

#include "base/units.h"

namespace pagepool {

using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Returns CLOCK_MONOTONIC, which is comparable between processes.
[[nodiscard]] TimePoint get_time();

// CLOCK_BOOTTIME, which also advances while the machine is suspended.
struct BootClock {};
using BootTime = std::chrono::time_point<BootClock, Duration>;

[[nodiscard]] BootTime get_boot_time();

// Returns the time since 1970, for display only: it can jump.
[[nodiscard]] Duration get_unix_time();

void sleep_for(Duration duration);

}  // namespace pagepool
