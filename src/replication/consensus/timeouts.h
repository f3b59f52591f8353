#pragma once

#include <chrono>

#include "platform/clock.h"

// All members must have the same lease duration and grace period; see
// journal/decisions/majority-commit.md.
namespace pagepool::consensus {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
// A member is reachable for this long after it has answered.
inline constexpr Duration kMemberTimeout = std::chrono::milliseconds(300);
// From the sending of the heartbeat that a standby echoes, on the primary's clock.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(800);
// From the receipt of that heartbeat, on the standby's clock. It outlasts the lease unless that
// clock runs over 25% faster.
inline constexpr Duration kGracePeriod = std::chrono::milliseconds(1000);
// For how long a member leaves the next term to a better candidate, or to one that has its vote.
inline constexpr Duration kElectionTimeout = std::chrono::milliseconds(300);
// A voter is in sync while it has confirmed every batch that is older than this.
inline constexpr Duration kMaxInSyncLag = std::chrono::seconds(1);
// Only a member that lags by less becomes a voter or the target of a handover.
inline constexpr Duration kMaxCurrentLag = std::chrono::milliseconds(100);

}  // namespace pagepool::consensus
