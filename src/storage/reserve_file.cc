#include "storage/reserve_file.h"

#include <algorithm>
#include <utility>

#include "platform/file_attributes.h"
#include "platform/file_extents.h"

namespace pagepool {
namespace {

std::string get_extent_reserve_path(const DataPaths& paths) {
  return paths.data_directory + "/extent_reserve";
}

bool shrink_file(const std::string& path, std::uint64_t freed_bytes) {
  const Result<File> file = File::open_path(path, O_RDWR);
  const std::uint64_t size_bytes = file ? file->get_size().value_or(0) : 0;
  // A file system reuses the blocks only once their release is durable.
  return size_bytes != 0 && file->set_size(size_bytes - std::min(size_bytes, freed_bytes)) &&
         file->sync_data();
}

std::uint64_t count_volume_extents(const DataPaths& paths, std::span<const VolumeId> volume_ids) {
  std::uint64_t extent_count = 0;
  for (const VolumeId id : volume_ids) {
    if (const Result<File> file = File::open_path(paths.get_pages_path(id), O_RDONLY))
      extent_count += count_extents(*file);
  }
  return extent_count;
}

}  // namespace

Status fill_reserve(const DataPaths& paths, int extra_flags) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_reserve_path(), O_RDWR | extra_flags));
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
  const auto ranges = find_unreserved_ranges(file, {0, kReserveSizeBytes});
  const bool is_shared = ranges && !ranges->shared_ranges.empty();
  if (!is_shared &&
      std::min(attributes.size_bytes, attributes.allocated_bytes) >= kReserveSizeBytes)
    return {};
  PAGEPOOL_ASSIGN(const DiskSpace space, file.get_disk_space());
  if (space.free_bytes < 2 * kReserveSizeBytes) return {};
  if (is_shared) PAGEPOOL_TRY(file.set_size(0));
  return allocate_divisible_range(file, {0, kReserveSizeBytes}, kReserveStepBytes);
}

Status adjust_extent_reserve(const DataPaths& paths, std::span<const VolumeId> volume_ids,
                             std::uint64_t page_count, std::optional<std::uint64_t>& extent_count) {
  // A record of 16 bytes in a tree that is at least half full, and its share of the inner nodes.
  constexpr std::uint64_t kBytesPerExtent = 36;
  PAGEPOOL_ASSIGN(const File directory,
                  File::open_path(paths.data_directory, O_RDONLY | O_DIRECTORY));
  if (!needs_space_for_extents(directory)) return {};
  // The file system's own reserve suffices below this size.
  constexpr std::uint64_t kMinSizeBytes = kMiB;
  const std::uint64_t target_bytes = round_down(page_count * kBytesPerExtent, kMinSizeBytes);
  PAGEPOOL_ASSIGN(const File file, File::open_path(get_extent_reserve_path(paths),
                                                   O_RDWR | (target_bytes != 0 ? O_CREAT : 0)));
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
  const std::uint64_t size_bytes = std::min(attributes.size_bytes, attributes.allocated_bytes);
  PAGEPOOL_ASSIGN(const DiskSpace space, file.get_disk_space());
  if (size_bytes > target_bytes) return file.set_size(target_bytes);
  const std::optional<std::uint64_t> previous_count = std::exchange(extent_count, std::nullopt);
  if (space.free_bytes < kReserveSizeBytes && size_bytes != 0) {
    extent_count = count_volume_extents(paths, volume_ids);
    // The first count includes the extents from before the disk was full, which need no reserve.
    const std::uint64_t base_bytes = previous_count ? size_bytes : target_bytes;
    const std::uint64_t used_bytes =
        (*extent_count - std::min(*extent_count, previous_count.value_or(0))) * kBytesPerExtent;
    const std::uint64_t remaining_bytes = base_bytes - std::min(base_bytes, used_bytes);
    return remaining_bytes < size_bytes ? file.set_size(remaining_bytes) : Status();
  }
  if (size_bytes == target_bytes || space.free_bytes <= 3 * kReserveSizeBytes) return {};
  return file.allocate_range(
      0, std::min(target_bytes, size_bytes + space.free_bytes - 3 * kReserveSizeBytes));
}

bool shrink_reserve(const DataPaths& paths, std::uint64_t freed_bytes) {
  return shrink_file(paths.get_reserve_path(), freed_bytes) ||
         shrink_file(get_extent_reserve_path(paths), freed_bytes);
}

}  // namespace pagepool
