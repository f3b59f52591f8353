#include "storage/volume_files.h"

#include "platform/file_attributes.h"
#include "storage/durable_file.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kRemovalLockIndex = 65;  // In the manifest.

Result<File> open_volume_file(const std::string& path, int extra_flags = 0) {
  return File::open_path(path, O_RDWR | O_DIRECT | extra_flags, kVolumeFilePermissions);
}

}  // namespace

Status create_checksum_file(const DataPaths& paths, VolumeId volume_id,
                            std::span<const PageVersion> versions, std::uint64_t file_version) {
  PAGEPOOL_ASSIGN(const File file,
                  File::open_path(paths.get_checksums_path(volume_id),
                                  O_WRONLY | O_CREAT | O_DIRECT, kVolumeFilePermissions));
  return write_checksum_blocks(file, volume_id, 0, versions.size(), versions, file_version);
}

Result<LockedVolumeFiles> LockedVolumeFiles::open(const DataPaths& paths, VolumeId volume_id,
                                                  int extra_flags) {
  LockedVolumeFiles files;
  PAGEPOOL_ASSIGN(files.pages, open_volume_file(paths.get_pages_path(volume_id), extra_flags));
  PAGEPOOL_TRY(wait_for_lock(files.pages));
  PAGEPOOL_ASSIGN(files.checksums,
                  open_volume_file(paths.get_checksums_path(volume_id), extra_flags));
  PAGEPOOL_TRY(wait_for_lock(files.checksums));
  return files;
}

Result<std::optional<LockedVolumeFiles>> LockedVolumeFiles::try_open(const DataPaths& paths,
                                                                     VolumeId volume_id) {
  LockedVolumeFiles files;
  for (const auto& [file, path] :
       {std::pair(&files.pages, paths.get_pages_path(volume_id)),
        std::pair(&files.checksums, paths.get_checksums_path(volume_id))}) {
    PAGEPOOL_ASSIGN(*file, open_volume_file(path));
    PAGEPOOL_ASSIGN(const bool is_locked, file->try_lock(File::LockMode::kExclusive));
    if (!is_locked) return std::nullopt;
  }
  return std::optional(std::move(files));
}

Status LockedVolumeFiles::allocate_pages(std::uint32_t old_page_count, std::uint32_t page_count,
                                         std::uint64_t page_size_bytes) const {
  PAGEPOOL_TRY(pages.allocate_range(old_page_count * page_size_bytes,
                                    (page_count - old_page_count) * page_size_bytes));
  const std::uint64_t old_size_bytes = get_checksum_file_size(old_page_count);
  return checksums.allocate_range(old_size_bytes,
                                  get_checksum_file_size(page_count) - old_size_bytes);
}

Status LockedVolumeFiles::truncate_pages(std::uint32_t page_count,
                                         std::uint64_t page_size_bytes) const {
  PAGEPOOL_TRY(pages.set_size(page_count * page_size_bytes));
  return checksums.set_size(get_checksum_file_size(page_count));
}

// A thread of a killed checkpointer can still be inside a removal. Without the lock, it could
// remove the files that its successor creates for the same id.
Status remove_volume_files(const DataPaths& paths, VolumeId volume_id) {
  PAGEPOOL_ASSIGN(const File manifest, File::open_path(paths.get_manifest_path(), O_RDWR));
  PAGEPOOL_TRY(wait_for_lock(manifest, kRemovalLockIndex));
  PAGEPOOL_TRY(remove_file(paths.get_pages_path(volume_id)));
  return remove_file(paths.get_checksums_path(volume_id));
}

Status release_volume_space(const DataPaths& paths, const VolumeRecord& volume,
                            std::uint32_t page_size_bytes) {
  // The program of a partly adopted file may lock it through its other link.
  if (!volume.is_live() &&
      get_file_attributes(paths.get_pages_path(volume.id)).value_or(FileAttributes()).link_count >
          1) {
    return remove_volume_files(paths, volume.id);
  }
  const auto files = LockedVolumeFiles::open(paths, volume.id);
  if (files) {
    // Truncation frees the space even while other processes keep the files open.
    PAGEPOOL_TRY(files->truncate_pages(volume.page_count, page_size_bytes));
  } else if (volume.is_live() || files.error().code != ErrorCode::kNotFound) {
    return Failure(files.error());
  }
  return volume.is_live() ? Status() : remove_volume_files(paths, volume.id);
}

}  // namespace pagepool
