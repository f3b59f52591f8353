#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>

#include "layout/frame.h"

namespace pagepool {

// The value of a frame's contents: 0 for no page, otherwise 1 plus the page's usage count.
using FrameRank = std::uint32_t;
inline constexpr FrameRank kFrameRankCount = kMaxUsageCount + 2;
using RankHistogram = std::array<std::uint64_t, kFrameRankCount>;

[[nodiscard]] inline FrameRank get_frame_rank(const FrameDescriptor& descriptor) {
  const FrameState state = descriptor.status.load().state;
  if (state == FrameState::kFree || state == FrameState::kRetired) return 0;
  return 1 + std::min(descriptor.get_usage_count(), kMaxUsageCount);
}

// Which pages of the removed range replace which frames of the retained range, so that the
// highest ranks of the whole pool remain: pages above `boundary_rank` move to frames below it.
struct MovePlan {
  bool operator==(const MovePlan&) const = default;

  FrameRank boundary_rank = 0;
  // How many pages at `boundary_rank` move, or else how many frames at that rank are replaced.
  std::uint64_t source_quota = 0;
  std::uint64_t target_quota = 0;
};

[[nodiscard]] inline MovePlan plan_moves(const RankHistogram& removed,
                                         const RankHistogram& retained) {
  std::uint64_t source_count = 0;  // Removed pages above `rank`.
  std::uint64_t target_count = std::reduce(retained.begin(), retained.end());
  FrameRank rank = kFrameRankCount - 1;
  for (;; source_count += removed[rank--]) {
    target_count -= retained[rank];  // Retained frames below `rank`.
    if (source_count + removed[rank] >= target_count) break;
  }
  const std::uint64_t move_count = std::max(source_count, target_count);
  return {rank, move_count - source_count, move_count - target_count};
}

}  // namespace pagepool
