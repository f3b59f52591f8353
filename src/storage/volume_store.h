#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "storage/catalog.h"
#include "storage/volume_files.h"
#include "storage/volume_ids.h"

namespace pagepool {

// A name has 1 to kMaxVolumeNameLength bytes, none of them '/', '\', ':' or a control character,
// and is neither "." nor "..".
Status validate_volume_name(std::string_view name);

// Rounds `size_bytes` up to whole pages, and fails if a volume cannot have that many.
Result<std::uint32_t> count_volume_pages(std::uint64_t size_bytes, std::uint32_t page_size_bytes);

// Changes the catalog and the volume files of a stopped instance. Every operation blocks, is
// durable when it returns, and can be repeated after a crash. The caller keeps names unique.
class VolumeStore {
 public:
  // Waits for the catalog's exclusive lock, and stores the log records that `replayed` has applied.
  // Then it removes the files and space that interrupted operations left.
  static Result<VolumeStore> open(const DataPaths& paths, const Catalog& replayed);

  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }

  Result<VolumeId> choose_volume_id() { return ids_.choose_id(); }

  // After any error except kOutcomeUnknown the volume does not exist.
  Status create_volume(VolumeId volume_id, std::string_view name, std::uint32_t page_count);
  // The same for a volume whose files `create_files` writes and syncs.
  Status import_volume(VolumeId volume_id, std::string_view name, std::uint32_t page_count,
                       const std::function<Status()>& create_files);

 private:
  VolumeStore(DataPaths paths, std::uint32_t page_size_bytes, Catalog catalog)
      : paths_(std::move(paths)), page_size_bytes_(page_size_bytes), catalog_(std::move(catalog)) {}

  Status store_replayed_entries(const Catalog& replayed);
  Status reserve_copied_entry(const CatalogEntry& entry);
  // Makes the files of a volume durable, with all pages from `retained_page_count` on unwritten.
  // It allocates no pages, because the disk may have filled since the operation was logged.
  Status initialize_files(VolumeId volume_id, std::uint32_t retained_page_count,
                          std::uint32_t page_count) const;
  // Returns the volume id of each file, and fails if the catalog has no entry for one.
  [[nodiscard]] Result<std::vector<VolumeId>> list_file_volume_ids() const;
  Status remove_orphan_files();

  DataPaths paths_;
  std::uint32_t page_size_bytes_;
  Catalog catalog_;
  std::uint64_t start_epoch_ = 0;
  VolumeIds ids_;
};

// Fails if a volume lacks a file that the log cannot replace.
Status check_volume_files_exist(const DataPaths& paths, const Catalog& catalog,
                                bool requires_checksum_files = true);

}  // namespace pagepool
