#pragma once

#include <string>

#include "layout/shared_state.h"
#include "storage/data_paths.h"

namespace pagepool {

// The page table has all that a checksum file has. This makes `path` a durable checksum file of
// `volume`, in one rename. Writes must have stopped.
Status rebuild_checksum_file(const SharedState& shared, const DataPaths& paths, VolumeStatus volume,
                             const std::string& path);

}  // namespace pagepool
