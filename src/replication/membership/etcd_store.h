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

// Blocks. Returns the key once a server has shown that etcd accepts changes, without making one.
Result<StoredValue> probe_etcd_store(const GroupOptions& options);

}  // namespace pagepool
