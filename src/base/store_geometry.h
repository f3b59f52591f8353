#pragma once

#include <cstdint>

#include "base/record_location.h"

namespace pagepool {

// The sizes of a store's slots, segments and files; see spec/store-format.md.
struct StoreGeometry {
  static constexpr std::uint64_t kBlockBytes = 4096;
  static constexpr std::uint32_t kSegmentPageCount = 2048;
  static constexpr std::uint32_t kSummaryBlockCount = 32;  // Of a segment, behind its slot.

  static constexpr StoreGeometry make_default(std::uint32_t page_size_bytes) {
    return {page_size_bytes,
            static_cast<std::uint32_t>(page_size_bytes / kBlockBytes * kSegmentPageCount + 32)};
  }

  bool operator==(const StoreGeometry&) const = default;

  [[nodiscard]] constexpr std::uint64_t get_segment_size_bytes() const {
    return (std::uint64_t{slot_block_count} + kSummaryBlockCount) * kBlockBytes;
  }
  // The distance between the two copies of a mirrored item.
  [[nodiscard]] constexpr std::uint64_t get_mirror_offset_bytes() const {
    return (std::uint64_t{slot_block_count} + kSummaryBlockCount) / 2 * kBlockBytes;
  }

  [[nodiscard]] constexpr StoreAddress get_address(SegmentNumber segment,
                                                   std::uint64_t offset_bytes = 0) const {
    return segment * get_segment_size_bytes() + offset_bytes;
  }
  [[nodiscard]] constexpr SegmentNumber get_segment(StoreAddress address) const {
    return static_cast<SegmentNumber>(address / get_segment_size_bytes());
  }
  [[nodiscard]] constexpr std::uint64_t get_segment_offset_bytes(StoreAddress address) const {
    return address % get_segment_size_bytes();
  }

  // Returns N of the file `store.N` that has `address`, and the offset in that file.
  [[nodiscard]] constexpr std::uint32_t get_file_index(StoreAddress address) const {
    return get_segment(address) / file_segment_count;
  }
  [[nodiscard]] constexpr std::uint64_t get_file_offset_bytes(StoreAddress address) const {
    return address % (file_segment_count * get_segment_size_bytes());
  }

  [[nodiscard]] constexpr std::uint64_t get_slot_number(Lsn lsn) const {
    return lsn / slot_block_count;
  }
  [[nodiscard]] constexpr Lsn get_slot_start_lsn(std::uint64_t slot_number) const {
    return slot_number * slot_block_count;
  }

  std::uint32_t page_size_bytes = 0;
  std::uint32_t slot_block_count = 0;  // L. Tests may lower it.
  std::uint32_t file_segment_count = 65'536;
};

}  // namespace pagepool
