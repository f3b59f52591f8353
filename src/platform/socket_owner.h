#pragma once

#include <sys/types.h>

#include "base/result.h"

namespace pagepool {

// Returns the user who owns the other end of `socket`, a TCP connection within this host. Fails
// with kNotFound once that end is closed. It takes one hash lookup in the kernel, and does not
// block after check_socket_owner_support().
Result<uid_t> find_peer_user_id(int socket);

// Whether that end exists, is open, and has not shut down its input.
[[nodiscard]] bool is_local_peer_receiving(int socket);

// Fails if find_peer_user_id() could not tell this process's user from the others. It looks up the
// TCP socket `listener` itself, which also makes the kernel load its tcp_diag module.
Status check_socket_owner_support(int listener);

}  // namespace pagepool
