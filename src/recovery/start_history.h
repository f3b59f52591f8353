#pragma once

#include <vector>

#include "pool/stopped_pool.h"
#include "storage/data_paths.h"
#include "storage/log_scanner.h"

// The file `starts`, from which a library handle learns whether the data directory continues the
// start that it last used, and which of its writes survived. A rollback of the directory rolls the
// file back too. Unreadable records are skipped, and a file that cannot be written is removed.
namespace pagepool {

// Call it before the log of a stopped instance is extended or replaced. `start_epoch` is the
// manifest's.
void persist_log_end(const DataPaths& paths, std::uint64_t start_epoch, const LogScan& log);

// Returns the starts before the one with `start_epoch`, oldest first. `pools` is newest first.
[[nodiscard]] std::vector<StartRecord> load_previous_starts(const DataPaths& paths,
                                                            std::uint64_t start_epoch,
                                                            std::span<const StoppedPool> pools);

// After recovery, completes the records of the previous starts in `shared`, and stores all.
void persist_start(const DataPaths& paths, const SharedState& shared,
                   std::span<const StoppedPool> pools);

// Stores the final LSNs of a start whose processes have ended, because its memory may be gone by
// the next one.
void persist_stop(const DataPaths& paths, const SharedState& shared);

}  // namespace pagepool
