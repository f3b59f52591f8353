#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "offline/volume_observer.h"

namespace pagepool {

struct ExportOptions {
  DataPaths paths;  // Of a stopped instance or a backup.
  std::string volume_name;
  std::string output_path;                  // Must not exist.
  std::optional<std::uint64_t> size_bytes;  // Omits the zero padding after this many bytes.
  bool allow_damaged_pages = false;         // Writes zeros for them.
  bool allow_stale_pages = false;           // Accepts a member, which may lack acknowledged writes.
  // Called before each write. An error ends the export.
  std::function<Status()> check_interrupt = [] { return Status(); };
};

// Writes a volume to a flat file, which appears under its name only when it is complete. A
// database of the SQLite VFS becomes an ordinary database, with its journal or WAL beside it.
Result<VolumeSummary> export_volume(const ExportOptions& options, const VolumeObserver& observer);

}  // namespace pagepool
