#pragma once

#include <algorithm>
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

// Returns the time since 1970. It can jump.
[[nodiscard]] Duration get_unix_time();

// Returns get_unix_time() minus get_boot_time(). It changes only when the system's time is set, or
// the process enters another time namespace.
[[nodiscard]] inline Duration measure_unix_time_offset() {
  Duration offset = Duration::min();
  // A preemption between the two clocks lowers a sample.
  for (int sample_index = 0; sample_index < 3; ++sample_index) {
    const Duration unix_time = get_unix_time();
    offset = std::max(offset, unix_time - get_boot_time().time_since_epoch());
  }
  return offset;
}

void sleep_for(Duration duration);

}  // namespace pagepool
