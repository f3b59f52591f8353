#pragma once

#include <string>

#include "cli/command.h"

namespace pagepool {

// Sets the options of the parsed `command` that its command line did not set, from a file of
// `name = value` lines. An unknown or repeated name is an error.
//
// CLI11's own reader is not used: it works only for the top-level command, reports no line numbers,
// and splits a value such as `64 GB` or a path with spaces into several.
Status apply_config_file(CLI::App& command, const std::string& path);

}  // namespace pagepool
