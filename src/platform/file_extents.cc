#include "platform/file_extents.h"

#include <linux/btrfs.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace pagepool {
namespace {

constexpr std::uint32_t kExtentsPerQuery = 256;

// Returns the flags of chattr(1), or nothing on another file system than btrfs.
std::optional<int> get_btrfs_flags(const File& file) {
  int flags = 0;
  if (!has_file_system_type(file, BTRFS_SUPER_MAGIC) ||
      ::ioctl(file.get_descriptor(), FS_IOC_GETFLAGS, &flags) != 0) {
    return std::nullopt;
  }
  return flags;
}

// Calls visit_extent(range, flags) for the part of each extent that is in `range`.
template <typename Visitor>
Status visit_extents(const File& file, FileRange range, const Visitor& visit_extent) {
  const std::uint64_t end_bytes = range.get_end_bytes();
  for (std::uint64_t offset_bytes = range.offset_bytes; offset_bytes < end_bytes;) {
    alignas(fiemap) std::array<std::byte, sizeof(fiemap) + kExtentsPerQuery * sizeof(fiemap_extent)>
        buffer{};
    auto* query = reinterpret_cast<fiemap*>(buffer.data());
    query->fm_start = offset_bytes;
    query->fm_length = end_bytes - offset_bytes;
    query->fm_extent_count = kExtentsPerQuery;
    if (::ioctl(file.get_descriptor(), FS_IOC_FIEMAP, query) != 0)
      return make_system_error(errno, "cannot list the extents of '{}'", file.get_path());
    for (const fiemap_extent& extent : std::span(&query->fm_extents[0], query->fm_mapped_extents)) {
      const auto first_bytes =
          std::clamp<std::uint64_t>(extent.fe_logical, offset_bytes, end_bytes);
      offset_bytes =
          std::clamp<std::uint64_t>(extent.fe_logical + extent.fe_length, first_bytes, end_bytes);
      visit_extent(FileRange{first_bytes, offset_bytes - first_bytes}, extent.fe_flags);
    }
    if (query->fm_mapped_extents < kExtentsPerQuery) break;
  }
  return {};
}

}  // namespace

bool has_file_system_type(const File& file, std::int64_t magic) {
  struct statfs file_system {};
  return ::fstatfs(file.get_descriptor(), &file_system) == 0 && file_system.f_type == magic;
}

Result<UnreservedRanges> find_unreserved_ranges(const File& file, FileRange range) {
  UnreservedRanges ranges;
  std::uint64_t offset_bytes = range.offset_bytes;
  PAGEPOOL_TRY(visit_extents(file, range, [&](FileRange extent, std::uint32_t flags) {
    append_range(ranges.holes, offset_bytes, extent.offset_bytes);
    offset_bytes = extent.get_end_bytes();
    if ((flags & FIEMAP_EXTENT_SHARED) != 0)
      append_range(ranges.shared_ranges, extent.offset_bytes, offset_bytes);
  }));
  append_range(ranges.holes, offset_bytes, range.get_end_bytes());
  return ranges;
}

bool has_only_written_extents(const File& file, std::uint64_t size_bytes) {
  std::uint64_t written_bytes = 0;
  const Status status =
      visit_extents(file, {0, size_bytes}, [&](FileRange extent, std::uint32_t flags) {
        if ((flags & ~(FIEMAP_EXTENT_LAST | FIEMAP_EXTENT_MERGED)) == 0)
          written_bytes += extent.size_bytes;
      });
  return status && written_bytes == size_bytes;
}

Status allocate_divisible_range(const File& file, FileRange range, std::uint64_t unit_bytes) {
  if (!get_btrfs_flags(file)) unit_bytes = range.size_bytes;
  for (auto offset = range.offset_bytes; offset < range.get_end_bytes(); offset += unit_bytes)
    PAGEPOOL_TRY(file.allocate_range(offset, unit_bytes));
  return {};
}

// It syncs no data file, because a failed sync can discard what another one then reports as
// durable.
void commit_freed_space(const std::string& directory_path) {
  const Result<File> directory = File::open_path(directory_path, O_RDONLY | O_DIRECTORY);
  if (!directory) return;
  const int descriptor = directory->get_descriptor();
  if (has_file_system_type(*directory, BTRFS_SUPER_MAGIC)) {
    std::uint64_t transaction_id = 0;
    if (::ioctl(descriptor, BTRFS_IOC_START_SYNC, &transaction_id) == 0)
      ::ioctl(descriptor, BTRFS_IOC_WAIT_SYNC, &transaction_id);
  } else if (has_file_system_type(*directory, EXT4_SUPER_MAGIC)) {
    // The new timestamps make the directory a part of the running transaction.
    if (::futimens(descriptor, nullptr) == 0) ::fsync(descriptor);
  }
}

bool needs_space_for_extents(const File& file) {
  return has_file_system_type(file, XFS_SUPER_MAGIC);
}

std::uint64_t count_extents(const File& file) {
  fsxattr attributes{};
  if (::ioctl(file.get_descriptor(), FS_IOC_FSGETXATTR, &attributes) != 0) return 0;
  return attributes.fsx_nextents;
}

bool is_copy_on_write(const File& file) {
  return (get_btrfs_flags(file).value_or(FS_NOCOW_FL) & FS_NOCOW_FL) == 0;
}

// The start warns of a file for which this has failed.
void disable_copy_on_write(const File& file) {
  int flags = get_btrfs_flags(file).value_or(FS_NOCOW_FL);
  if ((flags & FS_NOCOW_FL) != 0) return;
  // btrfs refuses FS_NOCOW_FL beside either compression flag.
  flags = (flags & ~(FS_COMPR_FL | FS_NOCOMP_FL)) | FS_NOCOW_FL;
  ::ioctl(file.get_descriptor(), FS_IOC_SETFLAGS, &flags);
}

}  // namespace pagepool
