#pragma once

#include "storage/catalog.h"
#include "storage/checksum_loader.h"
#include "storage/log_scanner.h"
#include "storage/stored_runs.h"

namespace pagepool {

// Applies the log's volume records to the read-only `catalog`, and fills `table` with the newest
// version of every page, from the checksum files, the runs and the log. Returns the log without its
// torn tail. Fails if the log lacks writes that were acknowledged. It writes only repaired images,
// and none with LogRing::unstored_repair_lsns. No process may be writing to the instance. The
// batches from `committed_lsn` on become LogScan::uncommitted_batches, unless a checkpoint has used
// them.
Result<LogScan> recover_versions(const DataPaths& paths, const Manifest& manifest, Catalog& catalog,
                                 const StoredRuns& runs, VersionTable& table,
                                 IoBackend io_backend = IoBackend::kAuto,
                                 std::set<Lsn>* unstored_repair_lsns = nullptr,
                                 Lsn committed_lsn = UINT64_MAX);

// Returns the log from manifest.tail_lsn on, without its torn tail, of an instance without checksum
// files. It fails and writes as recover_versions() does.
Result<LogScan> recover_log(const DataPaths& paths, const Manifest& manifest, const LogRing& ring,
                            IoBackend io_backend, Lsn committed_lsn);

// As recover_versions(), for a caller that needs only the catalog.
Result<Catalog> recover_catalog(const DataPaths& paths, const Manifest& manifest);

}  // namespace pagepool
