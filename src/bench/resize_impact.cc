#include "bench/resize_impact.h"

#include <algorithm>

namespace pagepool::bench {

std::optional<double> compute_median(std::vector<double> values) {
  if (values.empty()) return std::nullopt;
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

std::vector<double> compute_p999_by_second(std::span<const LatencySample> samples,
                                           LatencyKind kind) {
  std::vector<double> values;
  for (std::size_t index = 0; index + kSamplesPerSecond <= samples.size(); ++index) {
    values.push_back(
        merge_latencies(samples.subspan(index, kSamplesPerSecond), kind).get_quantile(0.999));
  }
  return values;
}

std::optional<LatencyImpact> compare_with_control(std::span<const double> window,
                                                  std::span<const double> control) {
  const std::size_t length = std::min(window.size(), control.size());
  if (length == 0) return std::nullopt;
  std::vector<double> control_maxima;
  for (std::size_t index = 0; index + length <= control.size(); ++index) {
    control_maxima.push_back(std::ranges::max(control.subspan(index, length)));
  }
  const LatencyImpact impact{std::ranges::max(window), *compute_median(control_maxima),
                             control.size() < window.size()};
  if (impact.worst_p999_ns == 0 || impact.control_p999_ns == 0) return std::nullopt;
  return impact;
}

}  // namespace pagepool::bench
