#pragma once

#include <string>

#include "platform/file.h"

namespace pagepool {

// Makes `path` a durable copy of `source`, which may have no name, in one rename.
Status install_file_copy(const File& source, const std::string& path);

}  // namespace pagepool
