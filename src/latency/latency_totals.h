#pragma once

#include <array>
#include <cstdint>

#include "layout/latency_state.h"

namespace pagepool {

// One histogram of LatencyState, summed over its shards.
struct LatencyTotals {
  [[nodiscard]] static LatencyTotals load(const LatencyState& state, LatencyKind kind) {
    LatencyTotals totals;
    for (const auto& shard : state.shards) {
      const LatencyCounters& counters = shard[static_cast<std::size_t>(kind)];
      const std::uint64_t nanoseconds = counters.total_nanoseconds.load();
      if (nanoseconds == 0) continue;
      totals.total_seconds += static_cast<double>(nanoseconds) / std::nano::den;
      for (std::size_t index = 0; index < kLatencyBucketCount; ++index) {
        totals.bucket_counts[index] += counters.bucket_counts[index].load();
      }
    }
    return totals;
  }

  std::array<std::uint64_t, kLatencyBucketCount> bucket_counts{};
  double total_seconds = 0;
};

}  // namespace pagepool
