#pragma once

#include "cli/options.h"
#include "supervisor/server_options.h"

namespace pagepool {

// Adds --shared-flush and --state-dir, for `serve` and `check-host`.
void add_state_directory_options(CLI::App& command, ServerOptions& options);

}  // namespace pagepool
