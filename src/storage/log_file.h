#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "platform/file.h"
#include "storage/directory_record.h"
#include "storage/log_format.h"
#include "storage/manifest.h"

namespace pagepool {

// The record after the ring, which ties a log file to one instance, start and data directory.
struct LogIdentity {
  InstanceId instance_id{};
  std::uint64_t block_count = 0;
  std::uint64_t epoch = 0;  // A start writes it before the manifest's, so it may be 1 higher.
  DirectoryRecord data_directory;
  HeaderTag header_tag;  // A start sets it.
};

// Writes a zero-filled log for `instance` that has the owner of `data_directory`, and syncs it and
// its directory. Leaves no file on error.
// With segments, `segment_bytes` precede the identity instead of a ring.
Status create_log_file(const std::string& path, const InstanceRecord& instance,
                       const std::string& data_directory, std::uint64_t segment_bytes = 0);

Result<LogIdentity> read_log_identity(const std::string& path);
// Each header that is written afterwards must have `header_tag`.
Status persist_log_identity(const std::string& path, const InstanceRecord& instance,
                            const std::string& data_directory, HeaderTag header_tag = {});

// Fails unless the file at `path` is the current log of `instance`.
Status check_log_file(const std::string& path, const InstanceRecord& instance);

// Durably replaces the blocks from `first_lsn` up to `end_lsn` with zeros.
Status erase_log_range(const File& file, std::uint64_t log_block_count, Lsn first_lsn, Lsn end_lsn);
// Reads those blocks back.
Status check_log_range_is_erased(const File& file, std::uint64_t log_block_count, Lsn first_lsn,
                                 Lsn end_lsn);

}  // namespace pagepool
