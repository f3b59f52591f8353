#pragma once

#include "storage/map/blocking_reader.h"
#include "storage/map/journal.h"

namespace pagepool {

// Reads the records of the extents of `root`, from the newest back to at least those above
// `after_sequence`. Either copy of each record suffices.
Result<Journal> read_journal(BlockingReader& reader, const StoreGeometry& geometry,
                             const StoreRoot& root, std::uint64_t after_sequence);

}  // namespace pagepool
