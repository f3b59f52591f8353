// The simulation runs one instance without a group, so it never starts a replicator.
#include <cstdlib>

#include "replication/membership/membership_service.h"
#include "replication/socket_network.h"

namespace pagepool {

Result<std::unique_ptr<PeerNetwork>> create_socket_network(const GroupOptions& /*group*/,
                                                           int /*accept_socket*/) {
  std::abort();
}

std::unique_ptr<Service> create_membership_service(const SharedState& /*shared*/,
                                                   const std::function<void()>& /*wake_replicator*/,
                                                   const std::string& /*data_directory*/,
                                                   const GroupOptions& /*options*/,
                                                   DataPath& /*data_path*/, ControlLink& /*link*/) {
  std::abort();
}

}  // namespace pagepool
