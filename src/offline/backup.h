#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/units.h"
#include "offline/backup_source.h"
#include "offline/volume_observer.h"

namespace pagepool {

struct BackupOptions {
  std::string data_directory;
  std::string backup_directory;  // Must be empty or missing.
  // Limits reads of the volume files, not of the log. 0 means no limit.
  std::uint64_t max_bytes_per_second = 200 * kMiB;
  // Lets older releases restore the backup. Off by default, because format 1 cannot distinguish
  // pages that end in their own CRC32C; see journal/decisions/page-checksum.md.
  bool uses_format_1 = false;
  std::optional<ServerIdentity> server;  // If set, `data_directory` must be that server's.
  bool allow_stale_pages = false;        // Accepts a member that may lack acknowledged writes.
  // Requests the status of the server that runs in `data_directory`.
  std::function<Result<ServerStatus>()> query_status = []() -> Result<ServerStatus> {
    return make_error(ErrorCode::kUnavailable, "the server's address is unknown");
  };
  // Called every few milliseconds. An error ends the backup.
  std::function<Status()> check_interrupt = [] { return Status(); };
  // Returns how long to pause after volume reads that took `busy_time`.
  std::function<Duration(Duration busy_time)> request_pause = [](Duration) { return Duration(); };
};

// Copies a running or stopped instance as it is at one LSN, near the end of the call. It only reads
// the instance's files and takes no lock. A failed backup removes the files that it wrote.
Result<VolumeSummary> create_backup(const BackupOptions& options, const VolumeObserver& observer);

}  // namespace pagepool
