#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "offline/volume_observer.h"
#include "storage/backup_record.h"
#include "storage/private_version_table.h"

namespace pagepool {

// The files of a backup in progress, and the version of each page in them.
class BackupWriter {
 public:
  // `directory` must be empty or missing, or hold only what a killed backup has left.
  static Result<BackupWriter> create(const std::string& directory, std::uint32_t page_size_bytes);

  [[nodiscard]] PageVersion get_version(PageKey key) const { return versions_.get_version(key); }

  // Writes consecutive pages. Call set_version() for each.
  Status write_pages(PageKey first_key, std::span<const std::byte> bytes);
  Status set_version(PageKey key, PageVersion version, bool is_intact);
  // Forgets the pages that the operation of `record` does not retain.
  Status discard_pages(const VolumeRecord& record);

  // Keeps the pages that exist in `catalog`, and makes the backup complete and durable.
  Result<VolumeSummary> commit_backup(const Catalog& catalog, const BackupRecord& record,
                                      const VolumeObserver& observer);
  void remove_files();

 private:
  void remove_data_files() const;
  Result<const File*> open_pages_file(VolumeId volume_id);
  Status finish_volume(const CatalogEntry& volume, VolumeSummary& summary,
                       const VolumeObserver& observer);

  DataPaths paths_;
  File staged_record_;  // Locked. It marks the other files as those of an incomplete backup.
  std::uint64_t page_size_bytes_ = 0;
  PrivateVersionTable versions_;
  std::set<PageKey> damaged_pages_;
  std::set<VolumeId> created_volumes_;
  std::map<VolumeId, File> open_files_;
};

}  // namespace pagepool
