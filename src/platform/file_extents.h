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

// Fails on a file system that reports no extents, such as tmpfs or NFS. Without a sync, buffered
// writes may be missing, so the result says nothing about the file's contents.
Result<UnreservedRanges> find_unreserved_ranges(const File& file, FileRange range);

// As File::allocate_range(), for space that is later freed in multiples of `unit_bytes`. btrfs
// frees no block of an allocation until all of them are unused.
Status allocate_divisible_range(const File& file, FileRange range, std::uint64_t unit_bytes);

// Whether every overwrite needs free disk space, as on btrfs by default.
[[nodiscard]] bool is_copy_on_write(const File& file);
// Has an effect only on an empty file.
void disable_copy_on_write(const File& file);

}  // namespace pagepool
