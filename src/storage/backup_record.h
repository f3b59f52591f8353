#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "storage/manifest.h"

namespace pagepool {

// The part of a PoolRecord that a backup keeps. A restored instance starts at the requested size.
struct BackupPoolRecord {
  BackupPoolRecord() = default;
  BackupPoolRecord(const PoolRecord& record)  // NOLINT(google-explicit-constructor)
      : generation(record.generation),
        pool_bytes(record.get_requested_bytes()),
        configured_pool_bytes(record.configured_pool_bytes),
        request_id(record.request_id) {}
  operator PoolRecord() const {  // NOLINT(google-explicit-constructor)
    return {generation, pool_bytes, configured_pool_bytes, request_id};
  }

  std::uint64_t generation = 0;
  std::uint64_t pool_bytes = 0;
  std::uint64_t configured_pool_bytes = 0;
  decltype(PoolRecord::request_id) request_id;
};

static_assert(sizeof(BackupPoolRecord) == 88, "increment kFormatVersion");

// The log_directory of a backup whose instance had its log in the data directory is the absolute
// path of that directory with this suffix.
inline constexpr std::string_view kDefaultLogDirectorySuffix = "/.";

// A backup directory has the catalog and volume files of a data directory, and this record in
// place of the manifest and the log. It is written last.
struct BackupRecord {
  InstanceRecord instance;  // Its log_directory is empty if unknown, as before release 0.6.0.
  Lsn lsn = 0;              // The backup contains exactly the writes below it.
  BackupPoolRecord pool;
  std::int64_t instance_age_ms = 0;        // When the backup was completed.
  std::uint64_t last_header_checksum = 0;  // Of the batch that ends at `lsn`, or 0 if unknown.
};

[[nodiscard]] inline std::string get_backup_record_path(const std::string& backup_directory) {
  return backup_directory + "/backup_manifest";
}

Result<BackupRecord> read_backup_record(const std::string& backup_directory);
Status persist_backup_record(const std::string& backup_directory, const BackupRecord& record);

}  // namespace pagepool
