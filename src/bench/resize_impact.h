#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "bench/timeline.h"

// The statistic of target T1.

namespace pagepool::bench {

// A resize's window extends this far past its reply, which follows its memory work.
inline constexpr Duration kResizeWindowTail = std::chrono::seconds(3);

struct LatencyImpact {
  [[nodiscard]] double get_ratio() const { return worst_p999_ns / control_p999_ns; }

  double worst_p999_ns = 0;    // The p99.9 of the window's worst second.
  double control_p999_ns = 0;  // The median of the same over all equally long control windows.
  // Every control was shorter than the window, which overstates the ratio.
  bool is_control_short = false;
};

[[nodiscard]] std::optional<double> compute_median(std::vector<double> values);

// Returns the p99.9 in nanoseconds of the second that starts at each sample. Seconds overlap, so
// that no boundary can split a stall.
[[nodiscard]] std::vector<double> compute_p999_by_second(std::span<const LatencySample> samples,
                                                         LatencyKind kind);

// The result of compute_p999_by_second() for one period.
using P999Series = std::vector<double>;

// Returns nothing if `window` or all of `controls` have no request.
[[nodiscard]] std::optional<LatencyImpact> compare_with_controls(
    std::span<const double> window, std::span<const P999Series> controls);

// Returns the same ratio for a window without a resize: the first `length` values of `later`. It
// differs from 1 by the noise and the drift of the run.
[[nodiscard]] std::optional<double> compute_control_ratio(const P999Series& earlier,
                                                          const P999Series& later,
                                                          std::size_t length);

// Whether ratios measured with this noise and this share of send delay decide anything.
[[nodiscard]] constexpr bool is_conclusive(double control_ratio, double generator_share) {
  return control_ratio >= 0.8 && control_ratio <= 1.25 && generator_share <= 0.5;
}

}  // namespace pagepool::bench
