#include "storage/space_reservation.h"

#include <algorithm>

#include "base/log.h"
#include "platform/file_attributes.h"
#include "platform/file_extents.h"
#include "storage/durable_file.h"
#include "storage/file_copy.h"
#include "storage/reserve_file.h"
#include "storage/volume_files.h"

namespace pagepool {
namespace {

// Beyond the log. Copying whole volumes would delay the start, and double their disk usage.
constexpr std::uint64_t kMaxUnsharedBytes = kGiB;
constexpr std::uint64_t kUnshareTransferBytes = 8 * kMiB;

std::vector<std::string> list_overwritten_files(const DataPaths& paths) {
  return {paths.get_manifest_path(), paths.get_catalog_path(0), paths.get_catalog_path(1),
          paths.get_history_path(), paths.get_log_path()};
}

Status rewrite_ranges(const File& file, std::span<const FileRange> ranges) {
  if (ranges.empty()) return {};
  PAGEPOOL_TRY(wait_for_lock(file));
  const AlignedBuffer buffer(kUnshareTransferBytes);
  for (const FileRange& range : ranges) {
    const std::uint64_t end_bytes = range.get_end_bytes();
    for (auto offset = range.offset_bytes; offset < end_bytes; offset += kUnshareTransferBytes) {
      const auto bytes =
          buffer.get_bytes().first(std::min(kUnshareTransferBytes, end_bytes - offset));
      PAGEPOOL_TRY(file.read_at(offset, bytes));
      PAGEPOOL_TRY(file.write_at(offset, bytes));
    }
  }
  return file.sync_data();
}

void log_reservation_error(const Status& status) {
  if (!status && status.error().code != ErrorCode::kNotFound)
    log_warning("{}", status.error().message);
}

// Subtracts the copied bytes from `remaining_bytes`. It breaks no symbolic or hard link.
Status convert_file(const std::string& path, unsigned permissions, std::uint64_t& remaining_bytes) {
  const Result<File> file = File::open_path(path, O_RDWR | O_NOFOLLOW);
  if (!file || !is_copy_on_write(*file)) return {};
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(*file));
  PAGEPOOL_ASSIGN(const DiskSpace space, file->get_disk_space());
  if (attributes.link_count != 1 || attributes.size_bytes > remaining_bytes ||
      attributes.size_bytes + kReserveSizeBytes > space.free_bytes) {
    return {};
  }
  remaining_bytes -= attributes.size_bytes;
  PAGEPOOL_TRY(wait_for_lock(*file));
  return install_file_copy(*file, path, permissions);
}

class SpaceReservation {
 public:
  // Listing the extents of every volume would slow each start. A reflink or snapshot of the
  // directory shows in the other files too, and holes show in the attributes.
  void reserve_volume_file(const std::string& path, std::uint64_t size_bytes) {
    const FileAttributes attributes = get_file_attributes(path).value_or(FileAttributes{});
    // An interrupted allocation can leave blocks past the end. Extent trees count as allocated too.
    const bool is_oversized = attributes.size_bytes > size_bytes ||
                              attributes.allocated_bytes > size_bytes + size_bytes / 128 + kMiB;
    // Another link is the input of an interrupted adoption, to which its program may have appended.
    if (is_oversized && attributes.link_count <= 1)
      log_reservation_error(truncate_file(path, std::min(size_bytes, attributes.size_bytes)));
    if (is_oversized || has_shared_blocks_ || attributes.allocated_bytes < size_bytes)
      reserve_file(path, /*is_volume_file=*/true);
  }

  void reserve_file(const std::string& path, bool is_volume_file = false) {
    log_reservation_error(try_reserve_file(path, is_volume_file));
  }

  void log_warnings(const std::string& data_directory) const {
    if (unreserved_bytes_ != 0) {
      log_warning(
          "{} of the files of '{}' are holes, or shared with a copy or snapshot; writes fail "
          "while the disk is full",
          format_size(unreserved_bytes_), data_directory);
    }
    if (!copy_on_write_path_.empty()) {
      log_warning(
          "'{}' lacks the btrfs attribute C, so every write needs free disk space; "
          "docs/disk-space.md "
          "says how to convert it",
          copy_on_write_path_);
    }
  }

  [[nodiscard]] std::uint64_t get_unreserved_bytes() const { return unreserved_bytes_; }

 private:
  static Status truncate_file(const std::string& path, std::uint64_t size_bytes) {
    PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR));
    PAGEPOOL_TRY(wait_for_lock(file));
    return file.set_size(size_bytes);
  }

  Status try_reserve_file(const std::string& path, bool is_volume_file) {
    PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR | O_DIRECT));
    PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
    if (is_copy_on_write(file)) {
      copy_on_write_path_ = path;
      unreserved_bytes_ += size_bytes;
      return {};
    }
    auto [holes, shared_ranges] =
        find_unreserved_ranges(file, {0, round_down(size_bytes, kBlockSizeBytes)})
            .value_or(UnreservedRanges{});
    has_shared_blocks_ |= !shared_ranges.empty();
    unreserved_bytes_ += count_range_bytes(holes) + count_range_bytes(shared_ranges);
    if (is_volume_file && unshared_bytes_ + count_range_bytes(shared_ranges) > kMaxUnsharedBytes)
      shared_ranges.clear();
    const std::uint64_t required_bytes =
        count_range_bytes(holes) + count_range_bytes(shared_ranges);
    PAGEPOOL_ASSIGN(const DiskSpace space, file.get_disk_space());
    if (required_bytes + kReserveSizeBytes > space.free_bytes) return {};
    if (is_volume_file) unshared_bytes_ += count_range_bytes(shared_ranges);
    for (const FileRange& hole : holes)
      PAGEPOOL_TRY(file.allocate_range(hole.offset_bytes, hole.size_bytes));
    PAGEPOOL_TRY(rewrite_ranges(file, shared_ranges));
    unreserved_bytes_ -= required_bytes;
    return {};
  }

  bool has_shared_blocks_ = false;
  std::uint64_t unshared_bytes_ = 0;
  std::uint64_t unreserved_bytes_ = 0;
  std::string copy_on_write_path_;
};

}  // namespace

void convert_copy_on_write_files(const DataPaths& paths, bool includes_volumes) {
  std::uint64_t remaining_bytes = UINT64_MAX;
  for (const std::string& path : list_overwritten_files(paths))
    log_reservation_error(convert_file(path, 0600, remaining_bytes));
  if (!includes_volumes) return;
  remaining_bytes = kMaxUnsharedBytes;
  const std::string prefix = paths.get_volume_directory() + "/";
  for (const std::string& name :
       list_directory(paths.get_volume_directory()).value_or(std::vector<std::string>()))
    log_reservation_error(convert_file(prefix + name, kVolumeFilePermissions, remaining_bytes));
}

std::uint64_t reserve_instance_space(const DataPaths& paths, std::span<const VolumeRecord> volumes,
                                     std::uint32_t page_size_bytes) {
  std::ignore = fill_reserve(paths, O_CREAT);  // The checkpointer repeats it.
  SpaceReservation reservation;
  for (const std::string& path : list_overwritten_files(paths)) reservation.reserve_file(path);
  for (const VolumeRecord& volume : volumes) {
    reservation.reserve_volume_file(paths.get_checksums_path(volume.id),
                                    get_checksum_file_size(volume.page_count));
    reservation.reserve_volume_file(paths.get_pages_path(volume.id),
                                    std::uint64_t{volume.page_count} * page_size_bytes);
  }
  reservation.log_warnings(paths.data_directory);
  return reservation.get_unreserved_bytes();
}

std::uint64_t count_unreserved_bytes(const std::string& path) {
  const Result<File> file = File::open_path(path, O_RDONLY);
  if (!file) return 0;
  const std::uint64_t size_bytes = file->get_size().value_or(0);
  if (is_copy_on_write(*file)) return size_bytes;
  const auto ranges = find_unreserved_ranges(*file, {0, size_bytes});
  return ranges ? count_range_bytes(ranges->holes) + count_range_bytes(ranges->shared_ranges) : 0;
}

}  // namespace pagepool
