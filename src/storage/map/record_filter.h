#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "storage/map/journal_record.h"

namespace pagepool {

// Tells which of up to 64 journal records may change a leaf. It is one Bloom filter per record,
// interleaved so that bit i of each word belongs to record i and a query loads only a few words.
class RecordFilter {
 public:
  static constexpr std::size_t kRecordCount = 64;

  // `entry_count` is the number of page entries and truncations in all records.
  explicit RecordFilter(std::size_t entry_count)
      : words_(entry_count * kBitsPerEntry / kRecordCount + 1) {}

  void add_record(std::size_t record_index, const JournalRecord& record) {
    const auto add_key = [&](std::uint64_t key) {
      for (const std::size_t index : hash_key(key)) words_[index] |= 1ULL << record_index;
    };
    for (const MapTruncation& truncation : record.truncations)
      add_key(kMapKeyEnd + truncation.volume_index);
    MapKey leaf_key = kMapKeyEnd;
    for (const RecordEntry& entry : record.pages) {
      if (get_leaf_key(entry.get_key()) != leaf_key)
        add_key(leaf_key = get_leaf_key(entry.get_key()));
    }
  }

  // Returns a bit for each record that may have an entry of the leaf, or truncate its volume.
  [[nodiscard]] std::uint64_t find_records(MapKey leaf_key) const {
    return find_key(leaf_key) | find_key(kMapKeyEnd + get_key_volume_index(leaf_key));
  }

 private:
  static constexpr std::size_t kBitsPerEntry = 16;  // With three hashes, 0.5% false positives.

  [[nodiscard]] std::array<std::size_t, 3> hash_key(std::uint64_t key) const {
    const std::uint64_t hash = PageKeyHash()({get_key_volume_index(key), get_key_page_number(key)});
    const auto get_index = [&](std::uint32_t bits) { return bits * words_.size() >> 32; };
    const auto first = static_cast<std::uint32_t>(hash >> 32);
    const auto step = static_cast<std::uint32_t>(hash);
    return {get_index(first), get_index(first + step), get_index(first + 2 * step)};
  }

  [[nodiscard]] std::uint64_t find_key(std::uint64_t key) const {
    std::uint64_t records = UINT64_MAX;
    for (const std::size_t index : hash_key(key)) records &= words_[index];
    return records;
  }

  std::vector<std::uint64_t> words_;
};

}  // namespace pagepool
