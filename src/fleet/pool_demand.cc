#include "fleet/pool_demand.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

namespace pagepool {
namespace {

// The curve has enough samples only for the sizes that a steady load reads in about 34 minutes. A
// larger demand therefore comes from a load that has ended, or from no curve at all.
constexpr std::chrono::minutes kMaxFillTime(35);

PoolDemand pad_demand(std::uint64_t required_bytes, std::uint64_t min_bytes,
                      std::uint64_t max_bytes) {
  const auto clamp_size = [&](std::uint64_t size_bytes) {
    return std::clamp(round_up(size_bytes, kExtentSizeBytes), min_bytes, max_bytes);
  };
  return {clamp_size(required_bytes), clamp_size(required_bytes + required_bytes / 10)};
}

// Interpolates linearly. An empty pool always misses, and the curve is flat after its last point.
double estimate_miss_ratio(std::span<const CurvePoint> curve, std::uint64_t pool_bytes) {
  const auto upper = std::ranges::upper_bound(curve, pool_bytes, {}, &CurvePoint::pool_bytes);
  if (upper == curve.end()) return curve.back().miss_ratio;
  const CurvePoint lower = upper == curve.begin() ? CurvePoint{0, 1.0} : *(upper - 1);
  const double fraction = static_cast<double>(pool_bytes - lower.pool_bytes) /
                          static_cast<double>(upper->pool_bytes - lower.pool_bytes);
  return std::lerp(lower.miss_ratio, upper->miss_ratio, fraction);
}

std::uint64_t find_required_bytes(std::span<const CurvePoint> curve, double target_miss_ratio,
                                  std::uint64_t max_bytes) {
  // No amount of memory prevents the first access to a page from missing.
  const double attainable_miss_ratio =
      estimate_miss_ratio(curve, max_bytes) + std::min(target_miss_ratio / 10, 0.005);
  const double miss_ratio_limit = std::max(target_miss_ratio, attainable_miss_ratio);
  std::uint64_t min_bytes = 0;
  while (min_bytes < max_bytes) {
    const std::uint64_t middle_bytes = std::midpoint(min_bytes, max_bytes);
    if (estimate_miss_ratio(curve, middle_bytes) <= miss_ratio_limit) {
      max_bytes = middle_bytes;
    } else {
      min_bytes = middle_bytes + 1;
    }
  }
  return min_bytes;
}

PoolDemand estimate_demand_from_curve(const HostStatus& status, double target_miss_ratio,
                                      std::uint64_t min_bytes, std::uint64_t max_bytes) {
  const std::vector<CurvePoint>& curve = status.miss_ratio_curve;
  if (curve.empty()) {
    const std::uint64_t size_bytes = std::clamp(status.get_requested_bytes(), min_bytes, max_bytes);
    return {size_bytes, size_bytes, "the host has no miss ratio curve yet"};
  }
  const std::uint64_t required_bytes = find_required_bytes(curve, target_miss_ratio, max_bytes);
  const auto describe_size = [&](std::uint64_t size_bytes) {
    return fmt::format("{:.2f}% at {}", estimate_miss_ratio(curve, size_bytes) * 100,
                       format_size(size_bytes));
  };
  PoolDemand demand = pad_demand(required_bytes, min_bytes, max_bytes);
  demand.explanation = fmt::format(
      "the estimated miss ratio is {}{} (target {:.2f}%)", describe_size(status.pool_bytes),
      demand.padded_bytes == status.pool_bytes ? "" : " and " + describe_size(demand.padded_bytes),
      target_miss_ratio * 100);
  return demand;
}

}  // namespace

PoolDemand estimate_demand(const HostStatus& status, std::optional<double> reads_per_second,
                           double target_miss_ratio, std::uint64_t min_bytes,
                           std::uint64_t max_bytes) {
  PoolDemand demand = estimate_demand_from_curve(status, target_miss_ratio, min_bytes, max_bytes);
  if (!reads_per_second) return demand;
  const double fill_bytes =
      *reads_per_second * to_seconds(kMaxFillTime) * static_cast<double>(status.page_size_bytes);
  if (fill_bytes >= static_cast<double>(demand.required_bytes)) return demand;
  demand = pad_demand(static_cast<std::uint64_t>(fill_bytes), min_bytes, demand.padded_bytes);
  demand.explanation =
      fmt::format("{:.1f} reads per second fill at most {} in {} min", *reads_per_second,
                  format_size(demand.required_bytes), kMaxFillTime.count());
  return demand;
}

void DemandWindow::add_sample(TimePoint now, std::uint64_t demand_bytes, Duration window_length) {
  while (!samples_.empty() && samples_.back().demand_bytes <= demand_bytes) samples_.pop_back();
  samples_.push_back({now, demand_bytes});
  while (now - samples_.front().time > window_length) samples_.pop_front();
}

}  // namespace pagepool
