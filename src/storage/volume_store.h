#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "base/result.h"
#include "storage/catalog.h"
#include "storage/checksum_file.h"
#include "storage/data_paths.h"

namespace pagepool {

inline constexpr unsigned kVolumeFilePermissions = 0644;

// A name has 1 to kMaxVolumeNameLength bytes, none of them '/', '\', ':' or a control character,
// and is neither "." nor "..".
Status validate_volume_name(std::string_view name);

// Rounds `size_bytes` up to whole pages, and fails if a volume cannot have that many.
Result<std::uint32_t> count_volume_pages(std::uint64_t size_bytes, std::uint32_t page_size_bytes);

// Writes and syncs a new checksum file. `versions` has one element per page.
Status create_checksum_file(const DataPaths& paths, VolumeId volume_id,
                            std::span<const PageVersion> versions);

// The two files of a volume, open for direct writes and exclusively locked.
struct LockedVolumeFiles {
  // `extra_flags` is 0 or O_CREAT.
  static Result<LockedVolumeFiles> open(const DataPaths& paths, VolumeId volume_id,
                                        int extra_flags = 0);

  File pages;
  File checksums;
};

// Changes the catalog and the volume files. Every operation blocks, is durable when it returns, is
// atomic in a crash, and can be repeated by a successor. After any error except kOutcomeUnknown the
// volume is unchanged. The caller keeps names unique and holds no lock on the volume's files.
class VolumeStore {
 public:
  // Waits for the catalog's exclusive lock, loads the catalog and repairs a damaged copy.
  static Result<VolumeStore> open(const DataPaths& paths, std::uint32_t page_size_bytes);

  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }

  // Returns an id that was never used and has the lowest free index.
  Result<VolumeId> choose_volume_id() const;

  Status create_volume(VolumeId volume_id, std::string_view name, std::uint32_t page_count);
  // The same for a volume whose files `create_files` writes and syncs.
  Status import_volume(VolumeId volume_id, std::string_view name, std::uint32_t page_count,
                       const std::function<Status()>& create_files);
  Status rename_volume(VolumeId volume_id, std::string_view name);

  // These two change only the catalog. Call release_space() once nobody uses the removed pages.
  Status commit_truncation(VolumeId volume_id, std::uint32_t page_count);
  Status commit_deletion(VolumeId volume_id);
  Status release_space(VolumeId volume_id);

  // `boundary_versions` is the checksum block that contains the old end; its elements past that end
  // are ignored. Every write to a truncated page must be below `published_lsn`. Returns kBusy if
  // all truncation marks are in use: checkpoint up to `published_lsn` and call it again.
  Status extend_volume(VolumeId volume_id, std::uint32_t page_count,
                       std::span<const PageVersion, kChecksumsPerBlock> boundary_versions,
                       Lsn published_lsn, Lsn tail_lsn);

  // Removes the files and space that interrupted operations left. Fails if a volume lacks a file.
  Status remove_orphan_files();

 private:
  VolumeStore(DataPaths paths, std::uint32_t page_size_bytes, Catalog catalog);

  Result<CatalogEntry> get_entry(VolumeId volume_id);
  Status remove_files(VolumeId volume_id) const;
  Status truncate_files(const LockedVolumeFiles& files, std::uint32_t page_count) const;
  Status extend_files(const LockedVolumeFiles& files, const CatalogEntry& old_entry,
                      std::uint32_t page_count,
                      std::span<const PageVersion> retained_versions) const;

  DataPaths paths_;
  std::uint32_t page_size_bytes_;
  Catalog catalog_;
  std::uint32_t volume_count_ = 0;
  std::uint32_t first_free_index_ = 0;  // A lower bound.
};

}  // namespace pagepool
