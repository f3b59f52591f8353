#pragma once

#include <functional>

#include "base/result.h"
#include "storage/data_paths.h"
#include "storage/map/leaf.h"
#include "storage/map/stored_map.h"

// Blocking reads of the map, for a start, a new checkpointer and offline commands. They take no
// lock. Beside a running server, kCorruption can also mean that the root has become outdated.
namespace pagepool {

enum class MapScope : std::uint8_t {
  kPages,
  // For step 2 of a start. Of the journal, this has only about what was added since the last step
  // of write-back, so no leaf can be read with it.
  kTables,
};

// Reads the index, the journal, and the tables other than the segment table and the directory.
Result<StoredMap> read_stored_map(const DataPaths& paths, const StoreGeometry& geometry,
                                  const StoreRoot& root, MapScope scope = MapScope::kPages);

// Gives `map` its segment table. A damaged part is rebuilt from the whole map.
Status read_segment_table(const DataPaths& paths, StoredMap& map);

// Calls `visit` in key order for the leaves from `first_key` to below `end_key`, merged with the
// journal. Both keys are those of leaves. Any other leaf has only unwritten pages. The pages of a
// damaged leaf that the journal lacks have kDamagedLsn.
Status read_leaves(const DataPaths& paths, const StoredMap& map, MapKey first_key, MapKey end_key,
                   const std::function<Status(const Leaf&)>& visit);

}  // namespace pagepool
