#pragma once

#include <cstdint>
#include <string>

#include "recovery/instance_directory.h"

namespace pagepool {

// Persists instance.manifest.tail_lsn, switches to an empty log of `block_count` blocks in
// `log_directory`, and updates `instance`. After a crash, either the old or the new log is current.
// The new log begins with batches without pages that cover `skipped_block_count` blocks.
Status switch_to_empty_log(StoppedInstance& instance, const std::string& log_directory,
                           std::uint64_t block_count, ExistingLog existing_log,
                           std::uint64_t skipped_block_count = 0);

// Copies every logged page to its volume file, calls switch_to_empty_log(), and removes the old log
// unless it may belong to another data directory.
Status replace_log(StoppedInstance& instance, const std::string& log_directory,
                   std::uint64_t block_count);

// Copies the log and the runs to the volume files, and frees the spare files.
Status merge_runs(StoppedInstance& instance);

// Empties the log as merge_runs() does, and moves its tail past the LSN of a new batch header.
// Returns that LSN, as the version of pages that enter the volume files without the log.
Result<Lsn> allocate_unlogged_version(StoppedInstance& instance);

// Creates or empties the spare files of an instance without runs.
Status reset_spare_files(const DataPaths& paths);

}  // namespace pagepool
