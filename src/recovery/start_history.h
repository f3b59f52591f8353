#pragma once

#include "layout/shared_state.h"
#include "storage/data_paths.h"
#include "storage/log_scanner.h"

// The file `starts`, from which a library handle learns whether the data directory continues the
// start that it last used, and which of its writes survived. A rollback of the directory rolls the
// file back too. An unreadable file counts as empty, and one that cannot be written is removed.
namespace pagepool {

// Call it before the log of a stopped instance is extended or replaced. `start_epoch` is the
// manifest's.
void persist_log_end(const DataPaths& paths, std::uint64_t start_epoch, const LogScan& log);

// After recovery, appends the start of `shared`, and sets its TakeoverState::start_history.
// `stopped_headers` belong to earlier starts.
void persist_start(const DataPaths& paths, const SharedState& shared,
                   std::span<const ControlHeader* const> stopped_headers);

}  // namespace pagepool
