#pragma once

#include "storage/catalog.h"
#include "storage/checksum_loader.h"
#include "storage/log_scanner.h"
#include "storage/stored_runs.h"

namespace pagepool {

// Fills `table` with the newest version of every page, from the checksum files, the runs and the
// log, and returns the log without its torn tail. Fails if the log lacks writes that were
// acknowledged. Writes nothing. No process may be writing to the instance.
Result<LogScan> recover_versions(const DataPaths& paths, const Manifest& manifest,
                                 const Catalog& catalog, const StoredRuns& runs,
                                 VersionTable& table, IoBackend io_backend = IoBackend::kAuto);

}  // namespace pagepool
