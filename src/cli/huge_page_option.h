#pragma once

#include "cli/options.h"
#include "supervisor/server_options.h"

namespace pagepool {

// Adds --huge-pages, which `serve` and `check-host` share.
void add_huge_page_option(CLI::App& command, HugePagePolicy& policy);

}  // namespace pagepool
