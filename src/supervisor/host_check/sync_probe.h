#pragma once

#include <string>

#include "base/units.h"
#include "platform/file.h"

namespace pagepool {

// Returns an unlinked file that is open with O_WRONLY and `flags`.
Result<File> open_probe_file(const std::string& directory, int flags);

struct SyncLatency {
  Duration median{};
  std::string description;
};

// Fills `file` with 2 MiB of zeros and overwrites them, as the wal_writer does, for up to 1 s.
Result<SyncLatency> measure_sync_latency(const File& file, std::uint64_t write_bytes);

}  // namespace pagepool
