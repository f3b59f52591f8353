#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "offline/volume_observer.h"

namespace pagepool {

struct RestoreOptions {
  std::string backup_directory;
  DataPaths paths;                              // The data directory must be empty or missing.
  std::optional<std::uint64_t> log_size_bytes;  // By default, that of the instance backed up.
  bool allow_damaged_pages = false;             // They stay unreadable until they are rewritten.
  bool allow_stale_pages = false;               // Continues if the log is missing or lacks writes.
};

// Creates the instance of a backup again and verifies each page that it copies. If the log of the
// lost instance is in paths.log_directory, its later writes are applied. The LSN, epoch and
// generation start above any that the lost instance can have reached. After a crash, repeat it.
Result<VolumeSummary> restore_backup(const RestoreOptions& options, const VolumeObserver& observer);

}  // namespace pagepool
