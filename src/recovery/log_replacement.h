#pragma once

#include <cstdint>
#include <string>

#include "recovery/instance_directory.h"
#include "recovery/member_recovery.h"

namespace pagepool {

// Persists instance.manifest.tail_lsn, switches to an empty log of `block_count` blocks in
// `log_directory`, and updates `instance`. After a crash, either the old or the new log is current.
// The new log begins with batches without pages that cover `skipped_block_count` blocks.
Status switch_to_empty_log(StoppedInstance& instance, const std::string& log_directory,
                           std::uint64_t block_count, ExistingLog existing_log,
                           std::uint64_t skipped_block_count = 0,
                           const std::optional<MovedMemberLog>& member = std::nullopt);

// Copies every logged page to its volume file, calls switch_to_empty_log(), and removes the old log
// unless it may belong to another data directory.
Status replace_log(StoppedInstance& instance, const std::string& log_directory,
                   std::uint64_t block_count);

// Copies the log and the runs to the volume files, and frees the spare files.
Status checkpoint_instance(StoppedInstance& instance);
// The same, with a log message, for a start that needs the disk space.
Status merge_runs(StoppedInstance& instance);

// After checkpoint_instance(), logs an empty batch at the tail and moves the tail past it. Its LSN
// becomes the version of pages that enter the volume files without the log. A restore then reports
// those pages as missing, so call it only once they are complete. It takes `block_count` LSNs.
Status allocate_unlogged_version(StoppedInstance& instance, std::uint64_t block_count = 1);

// Creates or empties the spare files of an instance without runs.
Status reset_spare_files(const DataPaths& paths);

// Returns the directory in which to replace the log of `paths`. If that is a symbolic link to a
// file named `wal`, it is the directory of that file.
Result<std::string> resolve_log_directory(const DataPaths& paths);

}  // namespace pagepool
