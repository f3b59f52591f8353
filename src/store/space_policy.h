#pragma once

#include <algorithm>
#include <cstdint>

#include "storage/store_shares.h"

namespace pagepool {

// How the segments that the volumes can never fill are divided. Each one that is kept free is
// missing as garbage in the others, which makes the cleaner copy more. The *headroom* is the number
// of slots that writers can still begin.
struct SpacePolicy {
  static constexpr std::uint64_t kMaxPassCount = 2;

  // `buffer_count` is that of count_buffered_segments().
  static SpacePolicy make_policy(const StoreShares& shares, std::uint64_t buffer_count) {
    const std::uint64_t slack_count = shares.log_count + shares.spare_count -
                                      get_space_floor(SpaceUser::kPages, shares.metadata_count);
    SpacePolicy policy;
    policy.buffer_count = buffer_count;
    const std::uint64_t output_count = std::clamp<std::uint64_t>(
        std::min(slack_count / 16, buffer_count), 1, kMaxPassCount * kCleanerStreamCount);
    policy.pass_count = std::min(output_count, kMaxPassCount);
    policy.pass_output_count = output_count / policy.pass_count;
    policy.throttle_headroom = std::clamp<std::uint64_t>(slack_count / 24, 1, 12);
    policy.target_headroom = std::min(
        policy.throttle_headroom + output_count + std::clamp<std::uint64_t>(slack_count / 32, 1, 8),
        std::max<std::uint64_t>(slack_count / 2, 1));
    return policy;
  }

  std::uint64_t throttle_headroom = 1;  // Below this, writers slow down.
  std::uint64_t target_headroom = 1;    // Below this, the cleaner runs.
  std::uint64_t pass_count = 1;         // Of the cleaner, at a time.
  std::uint64_t pass_output_count = 1;
  std::uint64_t buffer_count = 1;
};

}  // namespace pagepool
