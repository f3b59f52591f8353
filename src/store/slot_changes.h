#pragma once

#include <vector>

#include "layout/shared_state.h"
#include "storage/map/journal_record.h"
#include "storage/map/stored_map.h"

namespace pagepool {

// Returns the records of a published slot from `first_lsn` on, in the order of their versions. The
// addresses of a slot of `wal_segments` are in that file.
[[nodiscard]] std::vector<RecordEntry> list_slot_records(const SharedState& shared,
                                                         const SlotEntry& slot, Lsn first_lsn);

// Returns the journal's changes for the log from `first_lsn` to `end_lsn`, without those of the
// segments. `records` are those of that range.
[[nodiscard]] JournalChanges collect_log_changes(const SharedState& shared, Lsn first_lsn,
                                                 Lsn end_lsn, std::vector<RecordEntry> records);

// Gives the volume entries of `changes` what remains of their imported pages in `map`.
void keep_imported_pages(const StoredMap& map, JournalChanges& changes);

}  // namespace pagepool
