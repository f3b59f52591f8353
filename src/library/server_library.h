#pragma once

#include "base/result.h"
#include "library/implementation.h"

namespace pagepool::library {

// Makes fork() wait for load_server_library(), because a child could not use a partly loaded
// library. Call it once. Returns an errno value.
[[nodiscard]] int register_fork_handlers();

// Loads the libpagepool whose descriptor the server at the other end of `socket` has sent, unless
// that would let the server's user run code of its choice in this process. It is never unloaded.
Result<const Implementation*> load_server_library(int socket, int descriptor);

}  // namespace pagepool::library
