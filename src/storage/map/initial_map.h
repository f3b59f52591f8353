#pragma once

#include "base/result.h"
#include "storage/data_paths.h"
#include "storage/map/stored_map.h"

namespace pagepool {

// Writes `tables`, an empty directory and their index into the highest free segments of
// tables.segments, whose files must exist, and syncs and verifies them. Returns the map of `root`
// with that index, no journal and the segment table. The caller then stores the map's root.
// root.sequence must be at least 1. Blocks.
Result<StoredMap> write_initial_map(const DataPaths& paths, const StoreGeometry& geometry,
                                    const StoreRoot& root, StoreTables tables);

}  // namespace pagepool
