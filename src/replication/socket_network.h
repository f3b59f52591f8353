#pragma once

#include <string>

#include "client/stream.h"
#include "replication/peer_network.h"

namespace pagepool {

struct PeerOptions {
  std::string password;    // Of every member.
  TlsContext tls_context;  // If set, the members' addresses are those of their TLS listeners.
};

// Connects to the other members' RESP listeners, where AUTH and POOL.PEER pass the connection to
// the replicator. Their connections arrive through the Unix socket `accept_socket`.
Result<std::unique_ptr<PeerNetwork>> create_socket_network(PeerOptions options, int accept_socket);

}  // namespace pagepool
