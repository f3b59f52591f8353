#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/record_location.h"

namespace pagepool {

// The format version of summaries, leaves, journal records and roots.
inline constexpr std::uint32_t kMapFormatVersion = 4;

constexpr bool is_valid_page_state(Lsn lsn, RecordLocation location) {
  static_assert(kUnwrittenLsn == 0 && kDamagedLsn == 2);
  return (lsn >> kLsnBitCount == 0) & (location.is_none() == ((lsn & ~kDamagedLsn) == 0));
}

// The format's page entry: it describes a record, in summaries and in the journal. Its 28 bytes are
// its encoding.
class RecordEntry {
 public:
  RecordEntry() = default;
  // `location` is none exactly if the version is kUnwrittenLsn or kDamagedLsn.
  RecordEntry(PageKey key, PageVersion version, RecordLocation location)
      : volume_id_(key.volume_id),
        page_number_(key.page_number),
        lsn_(std::bit_cast<Unaligned>(version.lsn)),
        location_(std::bit_cast<Unaligned>(location)),
        checksum_(version.checksum) {}

  bool operator==(const RecordEntry&) const = default;

  [[nodiscard]] PageKey get_page_key() const { return {volume_id_, page_number_}; }
  [[nodiscard]] MapKey get_key() const { return get_map_key(get_page_key()); }
  [[nodiscard]] PageVersion get_version() const { return {std::bit_cast<Lsn>(lsn_), checksum_}; }
  [[nodiscard]] RecordLocation get_location() const {
    return std::bit_cast<RecordLocation>(location_);
  }
  [[nodiscard]] bool is_valid() const {
    return is_valid_page_state(get_version().lsn, get_location());
  }

 private:
  using Unaligned = std::array<std::uint32_t, 2>;

  VolumeId volume_id_ = 0;
  std::uint32_t page_number_ = 0;
  Unaligned lsn_{};
  Unaligned location_{};
  std::uint32_t checksum_ = 0;
};

static_assert(sizeof(RecordEntry) == 28);

// Makes the pages of a volume index from `page_count` on unwritten.
struct MapTruncation {
  bool operator==(const MapTruncation&) const = default;

  [[nodiscard]] std::uint64_t get_key() const { return volume_index; }
  [[nodiscard]] bool is_valid() const { return volume_index < kMaxVolumeCount; }

  std::uint32_t volume_index = 0;
  std::uint32_t page_count = 0;
};

}  // namespace pagepool
