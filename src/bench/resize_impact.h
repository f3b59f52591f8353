#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "bench/timeline.h"

// The statistic of target T1.

namespace pagepool::bench {

// A resize's window extends this far past its reply.
inline constexpr Duration kResizeWindowTail = std::chrono::seconds(3);

struct LatencyImpact {
  [[nodiscard]] double get_ratio() const { return worst_p999_ns / control_p999_ns; }

  double worst_p999_ns = 0;    // The p99.9 of the window's worst second.
  double control_p999_ns = 0;  // The median of the same over all equally long control windows.
  // The control was shorter than the window and counted as a whole, which overstates the ratio.
  bool is_control_short = false;
};

[[nodiscard]] std::optional<double> compute_median(std::vector<double> values);

// Returns the p99.9 in nanoseconds of the second that starts at each sample. Seconds overlap, so
// that no boundary can split a stall.
[[nodiscard]] std::vector<double> compute_p999_by_second(std::span<const LatencySample> samples,
                                                         LatencyKind kind);

// Both arguments are from compute_p999_by_second(). Returns nothing if either has no request.
[[nodiscard]] std::optional<LatencyImpact> compare_with_control(std::span<const double> window,
                                                                std::span<const double> control);

}  // namespace pagepool::bench
