#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "platform/pinned_path.h"
#include "storage/catalog.h"
#include "storage/manifest.h"

namespace pagepool {

// Of the lock file. Its holders may still write to the instance's files.
inline constexpr std::uint32_t kWriterLockIndex = 1;

// The locks are those of OpenInstance.
struct LockedDirectory {
  File lock;
  File writer_lock;
  PinnedPath pin;  // Of the data directory.
  bool has_instance = false;
};

// Refuses a directory that is in use or holds unrelated files. One that is missing, empty or holds
// an interrupted creation is accepted only with `allow_creation`.
Result<LockedDirectory> lock_directory(const DataPaths& paths, bool allow_creation,
                                       bool is_restart = false);

// For a server that is about to lose its locks in execve(2). While the result is open,
// lock_directory() succeeds only with `is_restart`.
Result<File> lock_directory_for_restart(const DataPaths& paths);

// What to do if the log directory has a log that the instance does not use now. The current log of
// another data directory is always refused.
enum class ExistingLog : std::uint8_t { kRefuse, kReplace };

// Creates an instance in a locked directory that has none. `create_volume_files` writes and syncs
// the files of `catalog_entries`. The instance exists only once the last step is durable.
Status create_instance(DataPaths paths, Manifest manifest,
                       std::span<const CatalogEntry> catalog_entries,
                       const std::function<Status()>& create_volume_files,
                       ExistingLog existing_log = ExistingLog::kRefuse);

struct StoppedInstance {
  DataPaths paths;  // With the directory in which the log is now.
  Manifest manifest;
};

// Reads the manifest of a locked directory and finds the log, in paths.log_directory or else where
// the manifest says. Refuses the log of another data directory. Waits for the I/O of dead processes
// to both, and makes it durable. With `is_dry_run`, it neither commits nor removes a staged log.
Result<StoppedInstance> load_stopped_instance(const DataPaths& paths, bool is_dry_run = false);

// The directory's owner controls record.log_directory. Fails if root would follow it to a log that
// is not that user's, unless it is paths.log_directory.
Status check_recorded_log_directory(const DataPaths& paths, const InstanceRecord& record);

// Makes older releases refuse `instance`. Call it before writing a record that they would misread.
Status upgrade_format(StoppedInstance& instance);

// Without `min_size_bytes`, the minimum is 4 times the largest batch.
Status validate_log_size(std::uint64_t size_bytes, std::uint32_t page_size_bytes,
                         std::optional<std::uint64_t> min_size_bytes = std::nullopt);

// Writes an empty log under its staging name in paths.log_directory, and sets
// record.log_directory.
Status stage_log(const DataPaths& paths, InstanceRecord& record,
                 ExistingLog existing_log = ExistingLog::kRefuse);

// Completes a replacement whose instance record is persisted: raises the tail to the start of the
// staged log, and renames that. It can be repeated after a crash.
Status commit_staged_log(StoppedInstance& instance);

// A --wal-dir inside the data directory is moved or copied with it, but the manifest has its old
// absolute path. Returns the first possible new one that `is_accepted`, or an empty string.
[[nodiscard]] std::string find_nested_log_directory(
    const std::string& data_directory, const InstanceRecord& record,
    const std::function<bool(const DataPaths&)>& is_accepted);

[[nodiscard]] std::string get_log_directory(const std::string& data_directory,
                                            const InstanceRecord& record);

}  // namespace pagepool
