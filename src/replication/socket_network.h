#pragma once

#include "replication/group_options.h"
#include "replication/peer_network.h"

namespace pagepool {

// Connects to the other members' RESP listeners, where AUTH and POOL.PEER pass the connection to
// the replicator. Their connections arrive through the Unix socket `accept_socket`.
Result<std::unique_ptr<PeerNetwork>> create_socket_network(const GroupOptions& group,
                                                           int accept_socket);

}  // namespace pagepool
