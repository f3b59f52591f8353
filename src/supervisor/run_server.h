#pragma once

#include "supervisor/server_options.h"

namespace pagepool {

// Runs an instance with the calling process, which has one thread, as its supervisor. Returns
// after SIGTERM or SIGINT; during the start-up those signals end the process with exit code 0.
// A restart replaces the program, which calls this again. `options` have passed
// validate_server_options().
Status run_server(ServerOptions options);

}  // namespace pagepool
