#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "base/fixed_string.h"
#include "base/result.h"
#include "base/sorted_run.h"
#include "base/store_geometry.h"
#include "base/store_root.h"
#include "base/test_features.h"
#include "base/units.h"
#include "storage/data_paths.h"
#include "storage/encoding.h"

namespace pagepool {

inline constexpr std::size_t kMaxLogDirectoryLength = 2047;
inline constexpr std::uint64_t kMaxLogSizeBytes = kTiB;

constexpr bool is_valid_page_size(std::uint64_t size_bytes) {
  return std::has_single_bit(size_bytes) && size_bytes >= 4 * kKiB && size_bytes <= 32 * kKiB;
}

struct InstanceRecord {
  // Of this record and the log identity, so that an older release refuses both files.
  [[nodiscard]] std::uint32_t get_format_version() const {
    return features.is_empty() ? kFormatVersion + format_increment : kTestFormatVersion;
  }
  void set_format_version(std::uint32_t version) { format_increment = version - kFormatVersion; }
  [[nodiscard]] bool has_feature(TestFeature feature) const {
    return features.has_feature(feature);
  }

  InstanceId instance_id{};
  std::uint32_t page_size_bytes = 0;
  std::uint16_t format_increment = 0;
  TestFeatures features{};
  std::uint64_t log_block_count = 0;
  // A batch at or above epoch_start_lsn is valid only if it has this epoch.
  std::uint64_t start_epoch = 0;
  Lsn epoch_start_lsn = kFirstLsn;
  FixedString<kMaxLogDirectoryLength> log_directory;  // Empty for the data directory.
};

struct PoolRecord {
  [[nodiscard]] std::uint64_t get_requested_bytes() const {
    return std::max(pool_bytes, requested_pool_bytes);
  }

  std::uint64_t generation = 0;
  std::uint64_t pool_bytes = 0;
  std::uint64_t configured_pool_bytes = 0;  // The --pool-size of the last start.
  FixedString<63> request_id;               // Of the resize that committed this generation.
  // The size to which the server grows back. 0 unless memory pressure keeps pool_bytes below it.
  // Releases before 0.6.0 ignore these bytes, and write zeros.
  std::uint64_t requested_pool_bytes = 0;
};

// The sorted runs below the log's tail. All zeros if there are none.
struct SpareRecord {
  SweepPosition sweep_position = 0;
  RunIndexLocation newest_index{};
  std::uint32_t run_count = 0;
  std::uint32_t segment_page_count = 0;
  std::uint64_t segment_capacity = 0;  // Of the tables in which the runs fit.
};

// What the instance is known to have reached, so that older copies of files are detected.
struct ProgressRecord {
  Lsn durable_lsn = 0;
  std::uint64_t catalog_update_count = 0;  // See Catalog::count_updates().
};

// The end of the instance record. All zeros in an instance without segments.
struct StoreRecord {
  std::uint32_t slot_block_count = 0;
  std::uint32_t file_segment_count = 0;
  DirectoryId directory_id{};
  Lsn upgrade_tail_lsn = 0;
  std::uint64_t spare_bytes = 0;
};

struct Manifest {
  [[nodiscard]] StoreGeometry get_geometry() const {
    return {instance.page_size_bytes, store.slot_block_count, store.file_segment_count};
  }
  // The log was durable below this LSN.
  [[nodiscard]] Lsn get_durable_lsn() const {
    return std::max(instance.epoch_start_lsn, progress.durable_lsn);
  }

  InstanceRecord instance;
  Lsn tail_lsn = kFirstLsn;
  PoolRecord pool;
  SpareRecord spare;
  bool needs_repair = false;  // One copy of a section is damaged or older than the other.
  ProgressRecord progress;
  StoreRecord store;
};

// Each function blocks, opens the manifest and waits for the lock of each section that it uses,
// which a write of a dead process may still hold. After an error, a persist function may or may not
// have taken effect, and can be called again.

// Never lowers the stored tail.
Status persist_log_tail(const DataPaths& paths, Lsn tail_lsn, const SpareRecord& spare = {});
Status persist_pool_record(const DataPaths& paths, const PoolRecord& record);
// Resets ProgressRecord::durable_lsn.
Status persist_instance_record(const DataPaths& paths, const InstanceRecord& record);
// Lowers no stored value. Fails if the manifest has another start_epoch than `epoch`.
Status persist_progress_record(const DataPaths& paths, std::uint64_t epoch, ProgressRecord record);

// By volume index; see storage/file_version.h. A new volume continues the versions of its index.
using FileVersions = std::map<std::uint32_t, std::uint64_t>;
// Never lowers a version. Returns false if the disk has no space for a new record.
Result<bool> persist_file_versions(const DataPaths& paths, const FileVersions& versions);
// The same for the manifest at `path`, which may be a staged one.
Result<bool> write_file_versions(const std::string& path, const FileVersions& versions);
// Returns the versions from `first_index` up to `end_index`. Takes no lock.
Result<std::vector<std::uint64_t>> read_file_versions(const DataPaths& paths,
                                                      std::uint32_t first_index,
                                                      std::uint32_t end_index);

// Completes an interrupted update, so the returned record is durable.
Result<PoolRecord> read_pool_record(const DataPaths& paths);
// Returns once no section is locked and every completed write is durable.
Status wait_for_manifest_writers(const DataPaths& paths);
// Writes every section of the existing file at `path`.
Status write_manifest(const std::string& path, const Manifest& manifest);

// For what cannot handle segments yet. `operation` is its name in the error.
Status check_has_no_segments(const InstanceRecord& instance, std::string_view operation);

// Checks the ranges of the values that were read from `path`.
Status validate_manifest(const std::string& path, const Manifest& manifest);

// Takes no lock and writes nothing, so it can run beside a server.
Result<Manifest> read_manifest(const DataPaths& paths);

}  // namespace pagepool
