#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"

namespace pagepool::bench {

// Takes the first `cpu_count` CPUs from the calling thread, and so from the threads and processes
// that it starts later. Returns their numbers.
Result<std::vector<int>> reserve_cpus(std::uint64_t cpu_count);

// Lets the calling thread run only on `cpu_numbers`.
Status bind_to_cpus(std::span<const int> cpu_numbers);

}  // namespace pagepool::bench
