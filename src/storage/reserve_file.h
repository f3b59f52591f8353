#pragma once

#include <optional>
#include <span>

#include "base/units.h"
#include "platform/file.h"
#include "storage/data_paths.h"

// The file `reserve` holds disk space for a start, a resize or a deletion on a full disk. On XFS
// even a socket needs some, and so does every overwrite after a snapshot.
namespace pagepool {

inline constexpr std::uint64_t kReserveSizeBytes = 8 * kMiB;
// It is freed in steps, because the program that has filled the disk takes what is left.
inline constexpr std::uint64_t kReserveStepBytes = 256 * kKiB;

// Allocates the space, unless the disk is almost full. `extra_flags` is 0 or O_CREAT.
Status fill_reserve(const DataPaths& paths, int extra_flags = 0);

// Returns false if nothing was left.
bool shrink_reserve(const DataPaths& paths, std::uint64_t freed_bytes = kReserveStepBytes);

// On XFS, the file `extent_reserve` holds space for the extents into which writes split the
// `page_count` pages of `volume_ids`. While the disk is full, this frees the space that new extents
// have taken from the file system's own small reserve. `extent_count` is the state between calls.
Status adjust_extent_reserve(const DataPaths& paths, std::span<const VolumeId> volume_ids,
                             std::uint64_t page_count, std::optional<std::uint64_t>& extent_count);

// Repeats `operation` while it fails for lack of disk space and the reserve has some.
template <typename Operation>
auto run_with_reserve(const DataPaths& paths, const Operation& operation) {
  while (true) {
    auto result = operation();
    if (result || !is_full_disk_errno(result.error().system_errno) || !shrink_reserve(paths))
      return result;
  }
}

}  // namespace pagepool
