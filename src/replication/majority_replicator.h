#pragma once

#include <memory>

#include "replication/group_options.h"
#include "replication/replicator.h"

namespace pagepool {

// Returns the replicator of a member whose group commits on a majority. It uses
// create_etcd_store(), which the simulation replaces, and must live until the process ends.
[[nodiscard]] std::unique_ptr<Service> create_majority_replicator(
    Participant& participant, Waker& waker, const DataPaths& paths, const PageFiles& files,
    const GroupOptions& options, std::unique_ptr<PeerNetwork> network);

}  // namespace pagepool
