#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/volume_record.h"
#include "storage/checksum_file.h"
#include "storage/data_paths.h"

namespace pagepool {

inline constexpr unsigned kVolumeFilePermissions = 0644;

// Returns the disk space for `size_bytes` of pages, with their checksums and the file system's
// metadata.
constexpr std::uint64_t estimate_volume_space(std::uint64_t size_bytes) {
  return size_bytes + size_bytes / 128 + kMiB;
}

// Writes and syncs a new checksum file. `versions` has one element per page.
Status create_checksum_file(const DataPaths& paths, VolumeId volume_id,
                            std::span<const PageVersion> versions, std::uint64_t file_version = 0);

// The two files of a volume, open for direct writes and exclusively locked. The checksum file is
// opened under the lock of the pages file, whose holder may replace it with a rebuilt one.
struct LockedVolumeFiles {
  // `extra_flags` is 0 or O_CREAT.
  static Result<LockedVolumeFiles> open(const DataPaths& paths, VolumeId volume_id,
                                        int extra_flags = 0);
  // Returns nothing instead of waiting for a lock.
  static Result<std::optional<LockedVolumeFiles>> try_open(const DataPaths& paths,
                                                           VolumeId volume_id);

  // Neither of these two syncs, or writes a checksum record.
  Status allocate_pages(std::uint32_t old_page_count, std::uint32_t page_count,
                        std::uint64_t page_size_bytes) const;
  Status truncate_pages(std::uint32_t page_count, std::uint64_t page_size_bytes) const;

  File pages;
  File checksums;
};

// Unlinks the files without truncating them, because a leftover one may be a hard link to a user's.
Status remove_volume_files(const DataPaths& paths, VolumeId volume_id);

// Frees the disk space past the end of `volume`, or removes its files if it is not live. It does
// not sync. Call it once nobody uses the removed pages.
Status release_volume_space(const DataPaths& paths, const VolumeRecord& volume,
                            std::uint32_t page_size_bytes);

}  // namespace pagepool
