#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "storage/manifest.h"

namespace pagepool {

// The record after the ring, which ties a log file to one instance and one start.
struct LogIdentity {
  InstanceId instance_id{};
  std::uint64_t block_count = 0;
  std::uint64_t epoch = 0;  // A start writes it before the manifest's, so it may be 1 higher.
};

// Writes a zero-filled log for `instance`, and syncs it and its directory. Leaves no file on error.
Status create_log_file(const std::string& path, const InstanceRecord& instance);

Result<LogIdentity> read_log_identity(const std::string& path);
Status persist_log_identity(const std::string& path, const InstanceRecord& instance);

// Fails unless the file at `path` is the current log of `instance`.
Status check_log_file(const std::string& path, const InstanceRecord& instance);

}  // namespace pagepool
