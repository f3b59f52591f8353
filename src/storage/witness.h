#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "storage/data_paths.h"
#include "storage/directory_record.h"

namespace pagepool {

// Kept on another file system, to detect a data directory that is older than it should be.
struct WitnessRecord {
  InstanceId instance_id{};
  std::uint64_t epoch = 0;
  Lsn durable_lsn = 0;
  DirectoryRecord data_directory;
};

// Returns nothing if `path` is empty or the file does not exist.
Result<std::optional<WitnessRecord>> read_witness(const std::string& path);

// Blocks. Creates the file if it is missing, and does nothing if `path` is empty. Returns kConflict
// if it records another instance or a later epoch.
Status persist_witness(const std::string& path, const WitnessRecord& record);

// Fails if persist_witness() would, apart from an I/O error. It changes nothing.
Status check_witness_is_writable(const std::string& path, const WitnessRecord& record);

}  // namespace pagepool
