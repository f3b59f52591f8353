#pragma once

#include <functional>
#include <memory>
#include <string>

#include "registry/service.h"
#include "replication/data_path.h"
#include "replication/group_options.h"

namespace pagepool {

// Runs a Membership in the replicator, with the clocks, the identity file and create_etcd_store(),
// which the simulation replaces. The result must live until the process ends.
[[nodiscard]] std::unique_ptr<Service> create_membership_service(
    const SharedState& shared, const std::function<void()>& wake_replicator,
    const std::string& data_directory, const GroupOptions& options, DataPath& data_path,
    ControlLink& link);

}  // namespace pagepool
