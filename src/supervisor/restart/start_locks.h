#pragma once

#include "supervisor/instance.h"

namespace pagepool {

// Fails while a killed service, or its I/O, holds a file lock for which the next start would wait
// without serving. The message names the file.
Status check_start_locks(const RunningInstance& instance);

}  // namespace pagepool
