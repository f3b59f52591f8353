#pragma once

#include "base/units.h"

namespace pagepool {

// Returns whether the host has more runnable threads than CPUs at this instant.
[[nodiscard]] bool is_host_saturated();

// Returns the CPU time that the calling thread has used.
[[nodiscard]] Duration get_thread_cpu_time();

}  // namespace pagepool
