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

std::optional<LatencyImpact> compare_with_controls(std::span<const double> window,
                                                   std::span<const P999Series> controls) {
  std::size_t length = 0;
  for (const P999Series& control : controls) length = std::max(length, control.size());
  length = std::min(length, window.size());
  if (length == 0) return std::nullopt;
  std::vector<double> control_maxima;
  for (const std::span<const double> control : controls) {
    for (std::size_t index = 0; index + length <= control.size(); ++index) {
      control_maxima.push_back(std::ranges::max(control.subspan(index, length)));
    }
  }
  const LatencyImpact impact{std::ranges::max(window), *compute_median(control_maxima),
                             length < window.size()};
  if (impact.worst_p999_ns == 0 || impact.control_p999_ns == 0) return std::nullopt;
  return impact;
}

std::optional<double> compute_control_ratio(const P999Series& earlier, const P999Series& later,
                                            std::size_t length) {
  const auto impact = compare_with_controls(
      std::span(later).first(std::min({length, earlier.size(), later.size()})), {&earlier, 1});
  return impact ? std::optional(impact->get_ratio()) : std::nullopt;
}

}  // namespace pagepool::bench
