#include "sizing/miss_ratio_curve.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace pagepool {
namespace {

constexpr std::uint32_t kSizeRangeFactor = 8;
constexpr double kMiniatureFrameCount = 4096;
constexpr double kMaxSamplingRate = 1.0 / 8;
// Counts decay fast while they cover this many sampled reads, for a standard error under 1 point.
constexpr double kSufficientReadCount = 4096;
constexpr double kFastDecayFactor = 0.6;
constexpr double kSlowDecayFactor = 0.98;
constexpr double kMinReadCount = 100;

}  // namespace

void MissRatioCurve::select_sizes(std::uint32_t extent_count) {
  const auto is_selected = [&](std::uint32_t size) {
    return size * kSizeRangeFactor >= extent_count && size <= extent_count * kSizeRangeFactor;
  };
  std::erase_if(simulations_, [&](const auto& element) { return !is_selected(element.first); });
  for (std::uint32_t grid_size = 1; grid_size <= extent_count * kSizeRangeFactor;
       grid_size += std::max(std::bit_floor(grid_size) / 2, 1U)) {
    const std::uint32_t size =
        std::clamp(grid_size, config_.min_extent_count, config_.max_extent_count);
    if (!is_selected(size) || simulations_.contains(size)) continue;
    const double frame_count = config_.get_frame_count(size);
    const double rate = std::min(kMaxSamplingRate, kMiniatureFrameCount / frame_count);
    simulations_.emplace(size, Simulation{rate, static_cast<std::uint64_t>(std::ldexp(rate, 64)),
                                          MiniatureCache(std::lround(frame_count * rate))});
  }
}

std::uint64_t MissRatioCurve::get_hash_threshold() const {
  return simulations_.empty() ? 0 : simulations_.begin()->second.hash_threshold;
}

void MissRatioCurve::add_sample(std::uint64_t page_hash, bool is_write) {
  for (auto& [size, simulation] : simulations_) {
    if (page_hash >= simulation.hash_threshold) break;
    if (!simulation.cache.access_page(page_hash, is_write) && !is_write) ++simulation.miss_count;
  }
}

void MissRatioCurve::add_reads(double read_count) {
  for (auto& [size, simulation] : simulations_) {
    simulation.expected_read_count += read_count * simulation.sampling_rate;
  }
}

void MissRatioCurve::decay_counts() {
  for (auto& [size, simulation] : simulations_) {
    if (simulation.expected_read_count == 0) continue;
    const double factor = std::clamp(kSufficientReadCount / simulation.expected_read_count,
                                     kFastDecayFactor, kSlowDecayFactor);
    simulation.miss_count *= factor;
    simulation.expected_read_count *= factor;
  }
}

std::vector<MissRatioPoint> MissRatioCurve::get_points() const {
  std::vector<MissRatioPoint> points;
  double miss_ratio = 1;  // Never rises with the size, as it would for a cache that is still cold.
  for (const auto& [size, simulation] : simulations_) {
    if (simulation.expected_read_count < kMinReadCount) continue;
    miss_ratio = std::min(miss_ratio, simulation.miss_count / simulation.expected_read_count);
    points.push_back({size * config_.extent_size_bytes, std::round(miss_ratio * 1e4) / 1e4});
  }
  return points;
}

}  // namespace pagepool
