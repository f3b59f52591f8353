#pragma once

#include "layout/shared_state.h"
#include "storage/log_scanner.h"

namespace pagepool {

// Opens the log of a running instance for blocking reads from `first_lsn` up to `end_lsn`. With
// segments, it ends before the first slot that has none. Its epochs are unknown, so it cannot tell
// which batch is a successor.
Result<LogRing> open_live_log(const SharedState& shared, const DataPaths& paths, Lsn first_lsn,
                              Lsn end_lsn);

}  // namespace pagepool
