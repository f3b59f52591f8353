#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/units.h"
#include "pacing/delay_budget.h"
#include "platform/memory_limits.h"
#include "platform/shared_memory.h"

namespace pagepool {

// How often the coordinator checks on other processes and on its own threads.
inline constexpr Duration kPollInterval = std::chrono::microseconds(500);

// Returns how many threads populate a grow. Beyond 4 they mostly spin on a chunk's page cache
// lock with interrupts disabled, which delays requests. With hugetlb, 2 reach the same speed, and 4
// zero memory fast enough to delay requests too (journal/decisions/resize-latency.md).
[[nodiscard]] inline std::uint32_t get_population_thread_count(PageBacking backing) {
  return std::min<std::uint32_t>(divide_rounding_up(count_usable_cpus(), 4),
                                 backing == PageBacking::kHugetlb ? 2U : 4U);
}

}  // namespace pagepool
