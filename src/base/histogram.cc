#include "base/histogram.h"

#include <cmath>
#include <numeric>

namespace pagepool {

Histogram& Histogram::operator+=(const Histogram& other) {
  for (std::size_t index = 0; index < kBucketCount; ++index) counts[index] += other.counts[index];
  return *this;
}

std::uint64_t Histogram::get_total_count() const {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

std::uint64_t Histogram::get_quantile(double quantile) const {
  const double rank = std::max(1.0, std::ceil(quantile * static_cast<double>(get_total_count())));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    cumulative_count += counts[index];
    if (static_cast<double>(cumulative_count) >= rank) return get_bucket_upper_bound(index);
  }
  return 0;
}

}  // namespace pagepool
