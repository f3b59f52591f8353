#pragma once

#include <string>

#include "layout/shared_state.h"
#include "storage/catalog.h"
#include "storage/commit_file.h"
#include "storage/manifest.h"

// An older copy of the log or of the catalog is valid in itself. These functions record and check
// what shows that it is not the instance's current file.
namespace pagepool {

// Where the instance's own contents go if another program has changed the file at `path`.
[[nodiscard]] inline std::string get_saved_path(const std::string& path) { return path + ".saved"; }

// Fails if get_saved_path(path) exists.
Status check_file_is_not_saved(const std::string& path);
// The same for every file of the instance. It takes no lock.
Status check_no_file_is_saved(const DataPaths& paths);

// Excludes a final empty batch, which can follow the file_monitor's copy of a removed log.
[[nodiscard]] Lsn get_acknowledged_lsn(const LogState& log);

// Stores in the manifest how far the log of the running instance is durable. Blocks.
Status persist_progress(const DataPaths& paths, const SharedState& shared);

// Returns the end of the batches that this host acknowledged in instance.start_epoch, or 0 if it is
// unknown. Fails if that exceeds `end_lsn`, or if the host has run a later epoch at this path.
// `commit` counts like such an end. A server that `is_running` can still lower its copy of the
// witness, so only the epoch of that file counts.
Result<Lsn> check_host_witness(const DataPaths& paths, const InstanceRecord& instance,
                               Lsn end_lsn = UINT64_MAX, const StoredCommit& commit = {},
                               bool is_running = false);

}  // namespace pagepool
