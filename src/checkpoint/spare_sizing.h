#pragma once

#include <algorithm>

#include "layout/instance_config.h"
#include "platform/file.h"

// The sizes of the spare files. See journal/decisions/borrowed-spare-space.md.
namespace pagepool {

// The sweep moves about volume_bytes / spare_bytes bytes per client byte. Memory grows with the
// spare size, so the share falls from a half to an eighth between 64 and 256 GiB of data.
[[nodiscard]] inline std::uint64_t choose_default_spare_bytes(std::uint64_t volume_bytes) {
  return std::clamp(32 * kGiB, volume_bytes / 8, volume_bytes / 2);
}

// Returns a number of segments. space.free_bytes is what would be free without the spare files.
[[nodiscard]] std::uint64_t choose_spare_limit(const InstanceConfig& config,
                                               std::uint64_t volume_bytes, DiskSpace space);

// Returns the bytes of `spare_index`.
[[nodiscard]] std::uint64_t choose_index_size(const InstanceConfig& config,
                                              std::uint64_t segment_count);

}  // namespace pagepool
