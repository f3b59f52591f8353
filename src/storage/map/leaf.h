#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/store_geometry.h"
#include "storage/map/record_entry.h"
#include "storage/map/table_entries.h"

namespace pagepool {

// The versions, locations and checksums of 512 consecutive pages. Its bytes are its encoding, so it
// is read and written in place.
struct Leaf {
  static constexpr std::uint32_t kMagic = 0x4c4d5050;  // "PPML"

  bool operator==(const Leaf&) const = default;

  // Makes the pages from `first_index` on unwritten.
  void truncate_pages(std::uint32_t first_index);
  void set_page(std::size_t index, PageVersion version, RecordLocation location) {
    versions[index] = version.lsn;
    locations[index] = location;
    checksums[index] = version.checksum;
  }

  [[nodiscard]] PageVersion get_version(std::size_t index) const {
    return {versions[index], checksums[index]};
  }
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] std::uint32_t compute_checksum() const;
  // Returns whether the bytes that were read into this object are the leaf that `entry` names.
  [[nodiscard]] bool matches_entry(const DirectoryEntry& entry) const;

  std::uint32_t magic = kMagic;
  std::uint32_t format_version = kMapFormatVersion;
  MapKey first_key = 0;
  std::array<std::byte, 48> header_zeros{};
  std::array<Lsn, kLeafPageCount> versions{};
  std::array<RecordLocation, kLeafPageCount> locations{};
  std::array<std::uint32_t, kLeafPageCount> checksums{};
  std::array<std::byte, 1984> trailing_zeros{};
};

inline constexpr std::size_t kLeafSizeBytes = 12'288;
static_assert(sizeof(Leaf) == kLeafSizeBytes);

constexpr std::size_t count_leaves_per_segment(const StoreGeometry& geometry) {
  return geometry.get_segment_size_bytes() / kLeafSizeBytes;
}

}  // namespace pagepool
