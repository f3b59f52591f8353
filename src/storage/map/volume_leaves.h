#pragma once

#include <cstdint>
#include <span>

#include "storage/map/table_entries.h"

// The leaves that the volumes of a volume table can have, whether or not a page of them is written.
namespace pagepool {

[[nodiscard]] std::uint64_t count_volume_leaves(std::span<const VolumeEntry> volumes);

// Returns the key of the first such leaf from `first_key` on that follows `leaf_count` others, or
// kMapKeyEnd.
[[nodiscard]] MapKey skip_volume_leaves(std::span<const VolumeEntry> volumes, MapKey first_key,
                                        std::uint64_t leaf_count);

}  // namespace pagepool
