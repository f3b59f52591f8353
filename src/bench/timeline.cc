#include "bench/timeline.h"

#include <algorithm>

namespace pagepool::bench {

std::span<const LatencySample> Timeline::select_latencies(TimeRange range) const {
  const auto first = std::ranges::partition_point(
      latencies, [&](const LatencySample& sample) { return sample.range.end <= range.start; });
  return {first, std::partition_point(first, latencies.end(), [&](const LatencySample& sample) {
            return sample.range.start < range.end;
          })};
}

const StatusSample* Timeline::find_status(TimePoint time) const {
  const auto next = std::ranges::upper_bound(statuses, time, {}, &StatusSample::time);
  return next == statuses.begin() ? nullptr : &*(next - 1);
}

std::optional<double> Timeline::compute_hit_ratio(TimeRange range) const {
  double hit_count = 0;
  double miss_count = 0;
  for (auto sample = std::ranges::upper_bound(statuses, range.start, {}, &StatusSample::time);
       sample != statuses.end() && sample->time <= range.end; ++sample) {
    if (sample == statuses.begin()) continue;
    const PoolStatus& previous = (sample - 1)->status;
    if (sample->status.start_epoch != previous.start_epoch) continue;  // The counters were reset.
    hit_count += static_cast<std::int64_t>(sample->status.hit_count - previous.hit_count);
    miss_count += static_cast<std::int64_t>(sample->status.miss_count - previous.miss_count);
  }
  if (hit_count + miss_count <= 0) return std::nullopt;
  return hit_count / (hit_count + miss_count);
}

std::uint64_t Timeline::count_server_kills() const {
  std::uint64_t count = 0;
  for (std::size_t index = 1; index < statuses.size(); ++index) {
    const PoolStatus& previous = statuses[index - 1].status;
    const PoolStatus& current = statuses[index].status;
    count += current.kill_count -
             (current.start_epoch == previous.start_epoch ? previous.kill_count : 0);
  }
  return count;
}

Histogram merge_latencies(std::span<const LatencySample> samples, LatencyKind kind) {
  Histogram histogram;
  for (const LatencySample& sample : samples) {
    for (const auto [index, count] : sample.buckets[static_cast<std::size_t>(kind)]) {
      histogram.counts[index] += count;
    }
  }
  return histogram;
}

}  // namespace pagepool::bench
