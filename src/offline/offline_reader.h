#pragma once

#include <functional>
#include <span>
#include <string>

#include "offline/log_search.h"
#include "offline/store_reader.h"
#include "offline/volume_observer.h"
#include "recovery/instance_directory.h"
#include "storage/private_version_table.h"
#include "storage/volume_reader.h"

namespace pagepool {

// The pages of a stopped instance, which stays locked, or of a backup.
class OfflineReader {
 public:
  using ChunkVisitor = VolumeReader::ChunkVisitor;

  // paths.data_directory is a data directory or a backup.
  static Result<OfflineReader> open(const DataPaths& paths);
  static Result<OfflineReader> open_backup(const std::string& backup_directory);
  // The caller keeps the data directory locked.
  static Result<OfflineReader> open_locked_instance(const StoppedInstance& instance);

  // Applies `log`, whose file `log_directory` and `instance` describe, to a backup, and reports the
  // volume operations that it had to infer. Without `is_complete`, the log may lack any operation.
  Status apply_log(const std::string& log_directory, const InstanceRecord& instance,
                   const LogRemainder& log, bool is_complete, const VolumeObserver& observer);

  [[nodiscard]] bool is_backup() const { return is_backup_; }
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  [[nodiscard]] std::uint64_t get_page_size() const { return page_size_bytes_; }
  [[nodiscard]] const VolumeSummary& get_summary() const { return summary_; }
  // After read_volume(), each damaged page of `volume` is kDamagedLsn.
  [[nodiscard]] std::span<const PageVersion> get_versions(const CatalogEntry& volume) {
    return versions_.get_versions(volume);
  }

  // Declares the volumes that will be read, which determine the total of the progress reports.
  void begin_pass(std::span<const CatalogEntry> volumes, const VolumeObserver& observer);
  Status read_volume(const CatalogEntry& volume, const ChunkVisitor& visit_chunk);
  // Makes a pass over all volumes.
  Result<VolumeSummary> verify_volumes(const VolumeObserver& observer);
  // Reads a short range within `volume`, outside any pass. A damaged page is kCorruption.
  Status read_bytes(const CatalogEntry& volume, std::uint64_t offset_bytes,
                    std::span<std::byte> destination);

 private:
  explicit OfflineReader(Catalog catalog) : catalog_(std::move(catalog)) {}
  static Result<OfflineReader> create(const DataPaths& paths, const Manifest& manifest);
  static Result<OfflineReader> open_store(const StoppedInstance& instance);
  // Marks the pages of `volume` as damaged that an adoption at `lsn` may have given their contents.
  void mark_adopted_pages(const CatalogEntry& volume, Lsn lsn);
  Status read_pages(VolumeId volume_id, std::span<const PageVersion> versions,
                    const ChunkVisitor& visit_chunk, std::uint64_t first_page_number);

  LockedDirectory directory_;
  DataPaths paths_;
  bool is_backup_ = false;
  Catalog catalog_;
  std::uint32_t page_size_bytes_ = 0;
  PrivateVersionTable versions_;
  VolumeReader reader_;
  std::optional<StoreReader> store_reader_;  // It replaces `reader_` in an instance with segments.
  VolumeObserver observer_;
  VolumeSummary summary_;
  std::uint64_t completed_page_count_ = 0;
};

// Reads every page of a stopped instance or a backup.
Result<VolumeSummary> verify_pages(const DataPaths& paths, const VolumeObserver& observer);

}  // namespace pagepool
