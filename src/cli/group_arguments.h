#pragma once

#include <string>

#include "cli/command.h"
#include "supervisor/server_options.h"

namespace pagepool {

void add_group_options(CLI::App& command, GroupOptions& options);

// Applies the defaults that depend on other options.
void resolve_group_options(ServerOptions& options);

}  // namespace pagepool
