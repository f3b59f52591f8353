#pragma once

#include <cstdint>
#include <optional>

#include "offline/volume_observer.h"

namespace pagepool {

struct SalvageOptions {
  DataPaths paths;  // log_directory is for the new log; if it is empty, that of the lost one is.
  std::optional<std::uint64_t> log_size_bytes;  // By default, that of the lost log.
  bool is_dry_run = false;                      // Reports the same, and changes nothing.
  // Without one of these, a page that fails its checksum stops the salvage before any change.
  bool allow_damaged_pages = false;    // Such pages stay unreadable until they are rewritten.
  bool keep_unverified_pages = false;  // Their bytes become a new version.
};

// Gives an instance whose log or runs are missing or corrupt a new log, keeps the writes that
// remain in them, and reports which may be missing. Its LSN continues above any that the lost log
// can have reached. It refuses an instance that recovery accepts. After a crash, repeat it.
Result<VolumeSummary> salvage_instance(const SalvageOptions& options,
                                       const VolumeObserver& observer);

}  // namespace pagepool
