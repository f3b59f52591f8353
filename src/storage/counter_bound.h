#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/page_key.h"
#include "base/result.h"

// A restore, salvage or forced promotion cannot know how far the lost instance got, so the time
// bounds its counters. A tick is a millisecond since 2025. Averaged over its life, an instance logs
// less than 4 MiB, starts less than once and commits less than one resize per tick. A restored
// instance starts on that bound and falls behind it again.

namespace pagepool {

inline constexpr std::uint64_t kLsnsPerTick = 1024;

// The highest values that the lost instance is known to have had.
struct KnownCounters {
  Lsn lsn = 0;
  std::uint64_t epoch = 0;
  std::uint64_t generation = 0;
  std::optional<std::chrono::milliseconds> unix_time;  // At which it had them, by its own clock.
};

// Returns a tick above the epoch, the generation and the LSN / kLsnsPerTick that the instance can
// have reached. If `unix_time` contradicts `known`, it logs a warning and does not rely on it.
Result<std::uint64_t> choose_counter_bound(const KnownCounters& known,
                                           std::chrono::milliseconds unix_time);

}  // namespace pagepool
