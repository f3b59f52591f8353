#pragma once

#include <cstdint>
#include <string>

#include "storage/manifest.h"

namespace pagepool {

// A backup directory has the catalog and volume files of a data directory, and this record in
// place of the manifest and the log. It is written last.
struct BackupRecord {
  InstanceRecord instance;
  Lsn lsn = 0;  // The backup contains exactly the writes below it.
  PoolRecord pool;
  std::int64_t instance_age_ms = 0;        // When the backup was completed.
  std::uint64_t last_header_checksum = 0;  // Of the batch that ends at `lsn`, or 0 if unknown.
};

[[nodiscard]] inline std::string get_backup_record_path(const std::string& backup_directory) {
  return backup_directory + "/backup_manifest";
}

Result<BackupRecord> read_backup_record(const std::string& backup_directory);
Status persist_backup_record(const std::string& backup_directory, const BackupRecord& record);

}  // namespace pagepool
