#pragma once

#include <functional>
#include <memory>
#include <string>

#include "access/page_files.h"
#include "registry/service.h"
#include "replication/data_path.h"
#include "replication/peer_network.h"
#include "storage/data_paths.h"

namespace pagepool {

struct MemberIdentity {
  std::string group_name;
  MemberAddress address;
};

// Creates the membership state machine, which runs at the start of each of the replicator's steps.
using MembershipFactory = std::function<std::unique_ptr<Service>(DataPath&, ControlLink&)>;

// The replicator is the process through which a member takes part in its group.
[[nodiscard]] std::unique_ptr<Service> create_replicator(
    Participant& participant, Waker& waker, const DataPaths& paths, const PageFiles& files,
    MemberIdentity identity, std::unique_ptr<PeerNetwork> network,
    const MembershipFactory& create_membership);

}  // namespace pagepool
