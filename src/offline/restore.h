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
};

// Creates the instance of a backup again and verifies each page that it copies. Its LSN, epoch and
// generation start above any that the lost instance can have reached. After a crash, repeat it.
Result<VolumeSummary> restore_backup(const RestoreOptions& options, const VolumeObserver& observer);

}  // namespace pagepool
