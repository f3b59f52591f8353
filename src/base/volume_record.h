#pragma once

#include <algorithm>
#include <cstdint>

#include "base/fixed_string.h"
#include "base/page_key.h"

// What shared memory and the disk both record of volume operations.
namespace pagepool {

// Voids the images below `lsn` of the pages from `page_count` on.
struct Truncation {
  Lsn lsn = 0;
  std::uint32_t volume_index = 0;
  std::uint32_t page_count = 0;
};

enum class VolumeState : std::uint32_t { kFree, kLive };

// The log record of a volume operation. It has the whole resulting state of the volume, so it can
// be applied without its predecessors.
struct VolumeRecord {
  bool operator==(const VolumeRecord&) const = default;

  [[nodiscard]] bool is_live() const { return state == VolumeState::kLive; }
  [[nodiscard]] bool frees_space() const { return !is_live() || page_count < old_page_count; }
  // The pages from this one on are unwritten or absent after the operation.
  [[nodiscard]] std::uint32_t count_retained_pages() const {
    return std::min(page_count, old_page_count);
  }

  // Returns the record of the next operation, which results in `new_page_count` pages.
  [[nodiscard]] VolumeRecord make_successor(std::uint32_t new_page_count) const {
    std::uint32_t new_sequence = sequence + 2;
    if (new_page_count < page_count) new_sequence |= 1U;
    if (new_page_count > page_count) new_sequence &= ~1U;
    return {id, state, new_page_count, new_sequence, name, page_count};
  }

  VolumeId id = 0;
  VolumeState state = VolumeState::kFree;
  std::uint32_t page_count = 0;
  // 0 at the creation, and higher, modulo 2^32, after each operation. It is odd from a truncation
  // until the next extension.
  std::uint32_t sequence = 0;
  FixedString<kMaxVolumeNameLength> name;
  std::uint32_t old_page_count = 0;
};

}  // namespace pagepool
