#pragma once

#include "layout/shared_state.h"
#include "storage/data_paths.h"

namespace pagepool {

// Gives a version of storage/file_version.h to each recovered volume that has none, as after an
// upgrade. No service may be running. A failure, such as a full disk, is only logged: the volume's
// first checkpoint or the next start then stores the version.
void store_first_file_versions(const DataPaths& paths, const SharedState& shared);

}  // namespace pagepool
