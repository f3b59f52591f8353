#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "layout/shared_state.h"

namespace pagepool {

struct GroupSnapshot : GroupStatus {
  GroupRole role = GroupRole::kPrimary;  // Also that of an instance without a group.
  bool has_serving_primary = true;       // Otherwise `primary_address` is the last one, or empty.
};

[[nodiscard]] GroupSnapshot take_group_snapshot(const SharedState& shared);

// Returns the field `replication` of POOL.STATUS.
[[nodiscard]] nlohmann::ordered_json build_replication_status(const SharedState& shared);

}  // namespace pagepool
