#pragma once

#include <span>
#include <vector>

#include "platform/file.h"

namespace pagepool {

// The parts of a file to which a write needs free disk space, in ascending order.
struct UnreservedRanges {
  std::vector<FileRange> holes;
  std::vector<FileRange> shared_ranges;  // Their blocks also belong to a reflink or a snapshot.
};

[[nodiscard]] inline std::uint64_t count_range_bytes(std::span<const FileRange> ranges) {
  std::uint64_t size_bytes = 0;
  for (const FileRange& range : ranges) size_bytes += range.size_bytes;
  return size_bytes;
}

// Ignores an empty range, and merges an adjacent one.
inline void append_range(std::vector<FileRange>& ranges, std::uint64_t offset_bytes,
                         std::uint64_t end_bytes) {
  if (offset_bytes >= end_bytes) return;
  if (ranges.empty() || ranges.back().get_end_bytes() != offset_bytes)
    ranges.push_back({offset_bytes});
  ranges.back().size_bytes += end_bytes - offset_bytes;
}

// Fails on a file system that reports no extents, such as tmpfs or NFS. Without a sync, buffered
// writes may be missing, so the result says nothing about the file's contents.
Result<UnreservedRanges> find_unreserved_ranges(const File& file, FileRange range);

// Whether an overwrite of the first `size_bytes` changes no extent: all are written and unshared.
[[nodiscard]] bool has_only_written_extents(const File& file, std::uint64_t size_bytes);

// `magic` is the f_type of statfs(2).
[[nodiscard]] bool has_file_system_type(const File& file, std::int64_t magic);

// As File::allocate_range(), for space that is later freed in multiples of `unit_bytes`. btrfs
// frees no block of an allocation until all of them are unused.
Status allocate_divisible_range(const File& file, FileRange range, std::uint64_t unit_bytes);

// ext4 and btrfs count freed blocks only after their next commit. This waits for one. After a
// failure the free space is merely too low for a while.
void commit_freed_space(const std::string& directory_path);

// Whether the first write to an allocated page needs free space for its extent, as on XFS.
[[nodiscard]] bool needs_space_for_extents(const File& file);
// Returns the number of extents of a file on XFS, or 0 after an error.
[[nodiscard]] std::uint64_t count_extents(const File& file);
// Whether every overwrite needs free disk space, as on btrfs by default.
[[nodiscard]] bool is_copy_on_write(const File& file);
// Has an effect only on an empty file.
void disable_copy_on_write(const File& file);

}  // namespace pagepool
