#pragma once

#include <optional>
#include <string>
#include <vector>

#include "offline/log_search.h"
#include "offline/volume_observer.h"
#include "storage/backup_record.h"
#include "storage/witness.h"

namespace pagepool {

// The log of an instance whose data directory was lost.
struct SurvivingLog {
  LogRing ring;            // Its file is locked, and start_epoch is the last epoch that used it.
  LogRemainder remainder;  // From the LSN of the backup on.
  // One description for each range of writes after the backup that the log lacks.
  std::vector<std::string> missing_ranges;
};

// For a paths.log_directory without a log. Returns true unless the instance's log is known to have
// been elsewhere, since the mount point of an unmounted disk looks like a new directory.
[[nodiscard]] bool may_hide_log(const DataPaths& paths, const BackupRecord& backup,
                                const WitnessRecord& witness);

// Returns nothing if paths.log_directory has no log. Refuses one that an instance still uses.
// `link_directory` is --wal-dir before resolve_log_directory().
Result<std::optional<SurvivingLog>> open_surviving_log(const DataPaths& paths,
                                                       const BackupRecord& backup,
                                                       const WitnessRecord& witness,
                                                       const std::string& link_directory);

}  // namespace pagepool
