#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "base/units.h"
#include "fleet/host_status.h"
#include "layout/instance_config.h"

namespace pagepool {

// Both sizes are multiples of kExtentSizeBytes.
struct PoolDemand {
  std::uint64_t required_bytes = 0;  // A smaller pool should grow.
  std::uint64_t padded_bytes = 0;    // With 10% of headroom: the size to resize to.
  std::string explanation;
};

// Finds the smallest size from `min_bytes` to `max_bytes` that meets `target_miss_ratio`. If no
// size does, finds the smallest that is nearly as good as `max_bytes`. A host without a curve
// requires its current size. No host requires more than it can fill at `reads_per_second`.
[[nodiscard]] PoolDemand estimate_demand(const HostStatus& status,
                                         std::optional<double> reads_per_second,
                                         double target_miss_ratio, std::uint64_t min_bytes,
                                         std::uint64_t max_bytes);

// The maximum of the demand over a sliding window of time.
class DemandWindow {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  void add_sample(TimePoint now, std::uint64_t demand_bytes, Duration window_length);

  // Requires a sample.
  [[nodiscard]] std::uint64_t get_peak_bytes() const { return samples_.front().demand_bytes; }

 private:
  struct Sample {
    TimePoint time;
    std::uint64_t demand_bytes;
  };
  std::deque<Sample> samples_;  // Ascending in time and descending in demand.
};

}  // namespace pagepool
