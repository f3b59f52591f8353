#pragma once

#include <string>

#include "base/result.h"

// Checks of a path that the user names for `volume adopt` or `volume export`.
namespace pagepool {

// Whether any data directory or backup uses `path`, or would replace or remove a file there.
[[nodiscard]] bool is_reserved_path(const std::string& path);

// Whether a process locks the file or, where the kernel tells, has it open for writing.
Result<bool> is_file_in_use(const std::string& path);

}  // namespace pagepool
