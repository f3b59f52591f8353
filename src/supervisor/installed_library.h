#pragma once

#include "platform/file_descriptor.h"

namespace pagepool {

// Opens the libpagepool that was built or installed with this program. The descriptor keeps that
// release available after a package upgrade. It is invalid if there is no such file.
[[nodiscard]] FileDescriptor open_installed_library();

}  // namespace pagepool
