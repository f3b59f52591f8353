#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/store_geometry.h"
#include "base/units.h"

// Parts, indexes and journal records start at a block boundary in the first half of a segment, and
// have a copy StoreGeometry::get_mirror_offset_bytes() later.
namespace pagepool {

inline constexpr std::size_t kMaxItemSizeBytes = 2 * kMiB;

// The limit is lower than 2 MiB only in the small segments of tests.
constexpr std::size_t get_max_item_size_bytes(const StoreGeometry& geometry) {
  return std::min<std::size_t>(kMaxItemSizeBytes, geometry.get_mirror_offset_bytes());
}

constexpr std::size_t pad_to_blocks(std::size_t size_bytes) {
  constexpr std::size_t kBlockBytes = StoreGeometry::kBlockBytes;
  return (size_bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

constexpr bool is_valid_item_range(const StoreGeometry& geometry, StoreAddress address,
                                   std::size_t size_bytes) {
  return address % StoreGeometry::kBlockBytes == 0 && address < RecordLocation::kAddressEnd &&
         size_bytes <= get_max_item_size_bytes(geometry) &&
         geometry.get_segment_offset_bytes(address) + size_bytes <=
             geometry.get_mirror_offset_bytes();
}

}  // namespace pagepool
