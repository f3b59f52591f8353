#pragma once

#include <functional>
#include <memory>

#include "replication/group_options.h"
#include "replication/membership/configuration_store.h"

namespace pagepool {

// Returns the key /pagepool/groups/NAME. `on_result` runs on another thread when take_result() may
// have a result.
[[nodiscard]] std::unique_ptr<ConfigurationStore> create_etcd_store(
    const GroupOptions& options, std::function<void()> on_result);

}  // namespace pagepool
