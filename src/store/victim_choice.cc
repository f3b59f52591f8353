#include "store/victim_choice.h"

#include <algorithm>
#include <numeric>
#include <queue>

#include "base/units.h"
#include "store/segment_allocator.h"

namespace pagepool {

std::vector<SegmentNumber> rank_victims(const StoreGeometry& geometry,
                                        std::span<const SegmentEntry> segments, Lsn tail_lsn,
                                        std::size_t max_count,
                                        const std::function<bool(SegmentNumber)>& is_eligible) {
  // A store with its smallest spare share has three times this share of garbage.
  constexpr double kMinGarbageShare = 1.0 / 32;
  const double capacity_bytes = get_segment_capacity_bytes(geometry);
  using ScoredSegment = std::pair<double, SegmentNumber>;
  std::priority_queue<ScoredSegment, std::vector<ScoredSegment>, std::greater<>> best;
  for (const SegmentEntry& entry : segments) {
    const double garbage_bytes = capacity_bytes - entry.live_bytes;
    if (entry.state != SegmentState::kData || garbage_bytes < kMinGarbageShare * capacity_bytes)
      continue;
    // An empty segment precedes all others, whatever their age.
    const double ratio = garbage_bytes / (entry.live_bytes + 1e-9);
    const double score =
        ratio * ratio * static_cast<double>(subtract_saturating(tail_lsn, entry.age) + 1);
    if ((best.size() == max_count && score <= best.top().first) || !is_eligible(entry.segment))
      continue;
    if (best.size() == max_count) best.pop();
    best.emplace(score, entry.segment);
  }
  std::vector<SegmentNumber> victims(best.size());
  for (; !best.empty(); best.pop()) victims[best.size() - 1] = best.top().second;
  return victims;
}

std::uint64_t choose_copied_bytes(std::span<const std::uint64_t> live_bytes,
                                  std::uint64_t output_bytes, std::uint64_t max_output_count) {
  const std::uint64_t total_bytes =
      std::accumulate(live_bytes.begin(), live_bytes.end(), std::uint64_t{0});
  if (total_bytes >= max_output_count * output_bytes) return max_output_count * output_bytes;
  const std::uint64_t copied_victim_count = live_bytes.size() - std::ranges::count(live_bytes, 0);
  return copied_victim_count > divide_rounding_up(total_bytes, output_bytes)
             ? total_bytes
             : round_down(total_bytes, output_bytes);
}

}  // namespace pagepool
