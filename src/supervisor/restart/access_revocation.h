#pragma once

#include "supervisor/listeners.h"

// Keeps a restart from passing on access that its new options no longer grant.
namespace pagepool {

// Returns GroupOptions::previous_peer_passwords for the start that follows `handover`.
[[nodiscard]] std::vector<std::string> list_previous_peer_passwords(const Handover& handover,
                                                                    const ServerOptions& options);

// Whether the files of the instance admit a group that is not --socket-group. Call it before the
// start changes their modes.
[[nodiscard]] bool is_socket_group_revoked(const Handover& handover, const ServerOptions& options);

// Closes the connections of a changed password or a revoked group, and removes them from
// `handover`. The sockets of `listeners` must have their new modes.
void revoke_connections(Handover& handover, const ServerOptions& options,
                        const Listeners& listeners, bool is_group_revoked);

}  // namespace pagepool
