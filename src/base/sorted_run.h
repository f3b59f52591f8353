#pragma once

#include <cstdint>

#include "base/page_key.h"

// What shared memory and the disk both record of the sorted runs in the spare file.
namespace pagepool {

// Orders all pages: the volume's index, and then the page number.
using SweepKey = std::uint64_t;
// A number of whole cycles times kSweepCycle, plus a key. It wraps around.
using SweepPosition = std::uint64_t;

inline constexpr std::uint64_t kSweepCycle = std::uint64_t{1} << (32 + kVolumeIndexBitCount);

constexpr SweepKey get_sweep_key(PageKey key) {
  return SweepKey{get_volume_index(key.volume_id)} << 32 | key.page_number;
}

constexpr bool is_before(SweepPosition left, SweepPosition right) {
  return static_cast<std::int64_t>(left - right) < 0;
}

// Returns where a sweep from `start` has passed every key from `first_key` to `last_key`.
constexpr SweepPosition get_sweep_end(SweepPosition start, SweepKey first_key, SweepKey last_key) {
  const std::uint64_t distance = (last_key - start) % kSweepCycle;
  const bool includes_start = distance < last_key - first_key;
  return start + (includes_start ? kSweepCycle : distance + 1);
}

constexpr bool has_swept_keys(SweepPosition start, SweepPosition position, SweepKey first_key,
                              SweepKey last_key) {
  return !is_before(position, get_sweep_end(start, first_key, last_key));
}

// Where the index of a run is in the spare index file.
struct RunIndexLocation {
  std::uint64_t offset_bytes;
  std::uint32_t size_bytes;  // Of each of the two copies; a multiple of the block size.
  std::uint32_t checksum;
};

}  // namespace pagepool
