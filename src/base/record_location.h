#pragma once

#include <cstdint>

#include "base/page_key.h"

// How shared memory and the disk both name pages and their records; see spec/store-format.md.
namespace pagepool {

using SegmentNumber = std::uint32_t;
// A segment's number times the segment size, plus an offset in it.
using StoreAddress = std::uint64_t;

// Orders all pages: the volume's index, and then the page number.
using MapKey = std::uint64_t;

inline constexpr MapKey kMapKeyEnd = MapKey{1} << (32 + kVolumeIndexBitCount);
inline constexpr std::uint32_t kLeafPageCount = 512;

constexpr MapKey make_map_key(std::uint32_t volume_index, std::uint32_t page_number) {
  return MapKey{volume_index} << 32 | page_number;
}
constexpr MapKey get_map_key(PageKey key) {
  return make_map_key(get_volume_index(key.volume_id), key.page_number);
}
constexpr std::uint32_t get_key_volume_index(MapKey key) {
  return static_cast<std::uint32_t>(key >> 32);
}
constexpr std::uint32_t get_key_page_number(MapKey key) { return static_cast<std::uint32_t>(key); }
// Returns the key of the first page of the leaf that has `key`.
constexpr MapKey get_leaf_key(MapKey key) { return key - key % kLeafPageCount; }

enum class RecordSource : std::uint8_t { kStore, kVolumeFile, kSpareFile, kLogFile };

// Where a record is, and its size. All-zero bits mean that there is none.
struct RecordLocation {
  static constexpr std::uint64_t kAlignmentBytes = 8;
  static constexpr StoreAddress kAddressEnd = StoreAddress{1} << 49;

  // `address` is a multiple of kAlignmentBytes, and a file offset unless `source` is kStore.
  static constexpr RecordLocation make_location(StoreAddress address, std::uint32_t size_bytes,
                                                RecordSource source = RecordSource::kStore) {
    return {static_cast<std::uint64_t>(source) << 62 | address / kAlignmentBytes << 16 |
            size_bytes};
  }

  bool operator==(const RecordLocation&) const = default;

  [[nodiscard]] constexpr bool is_none() const { return bits == 0; }
  [[nodiscard]] constexpr RecordSource get_source() const {
    return static_cast<RecordSource>(bits >> 62);
  }
  [[nodiscard]] constexpr bool is_in_store() const {
    return !is_none() && get_source() == RecordSource::kStore;
  }
  [[nodiscard]] constexpr StoreAddress get_address() const {
    return (bits >> 16) * kAlignmentBytes % kAddressEnd;
  }
  [[nodiscard]] constexpr std::uint32_t get_size_bytes() const { return bits & 0xffff; }

  std::uint64_t bits = 0;
};

}  // namespace pagepool
