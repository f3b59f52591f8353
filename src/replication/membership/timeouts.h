#pragma once

#include "base/units.h"

// All members must have the same lease duration and grace period; see
// journal/decisions/group-protocol.md.
namespace pagepool {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(50);
// The primary removes a standby that is silent, or delays a batch, for this long.
inline constexpr Duration kMemberTimeout = std::chrono::milliseconds(300);
// From the sending of the heartbeat that a standby echoes, on the primary's clock.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(800);
// From the receipt of that heartbeat, on the standby's clock. It outlasts the lease unless that
// clock runs over 25% faster.
inline constexpr Duration kGracePeriod = std::chrono::milliseconds(1000);
// A new primary resigns if its log makes no progress towards its term for this long.
inline constexpr Duration kTermStartTimeout = std::chrono::seconds(2);
inline constexpr Duration kStorePollInterval = std::chrono::milliseconds(500);

}  // namespace pagepool
