#pragma once

#include <functional>

#include "layout/shared_state.h"
#include "storage/data_paths.h"

namespace pagepool {

// Runs a step of the start that needs free disk space but keeps none, such as a socket's creation
// on XFS. If the disk is full, it repeats the step with unused blocks of the recovered log freed,
// and then allocates those again. No wal_writer may be running.
Status run_with_log_space(const DataPaths& paths, const SharedState& shared,
                          const std::function<Status()>& operation);

}  // namespace pagepool
