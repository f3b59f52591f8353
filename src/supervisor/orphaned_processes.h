#pragma once

#include "storage/data_paths.h"

namespace pagepool {

// A child that is stopped before it sets PR_SET_PDEATHSIG outlives its supervisor, and keeps the
// inherited listening sockets and directory lock. Kills each stopped child that has a write lock
// on this directory's lock file while its parent has none.
void kill_orphaned_processes(const DataPaths& paths);

}  // namespace pagepool
