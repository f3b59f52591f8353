#pragma once

#include "storage/map/blocking_reader.h"

namespace pagepool {

// Reads the whole map, and returns an entry for each segment that the root reaches, without a
// summary. It needs no segment table.
Result<Table<SegmentEntry>> list_used_segments(BlockingReader& reader, const StoredMap& map);

}  // namespace pagepool
