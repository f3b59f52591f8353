#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/result.h"
#include "base/store_root.h"
#include "storage/data_paths.h"

// The root's blocks in the manifest.
namespace pagepool {

inline constexpr std::uint32_t kRootPairCount = 4;

// Both blocks of a pair get the same bytes.
constexpr std::uint64_t get_root_pair_offset_bytes(std::uint32_t pair_index) {
  return (406 + 2 * std::uint64_t{pair_index}) * 4096;
}
constexpr std::uint32_t get_root_pair_lock_index(std::uint32_t pair_index) {
  return 8 + pair_index;
}

// Fills one block.
void encode_root(const StoreRoot& root, std::span<std::byte> block);
// Fails with kCorruption unless `block` is a valid root of that instance.
Result<StoreRoot> decode_root(std::span<const std::byte> block, const InstanceId& instance_id);

}  // namespace pagepool
