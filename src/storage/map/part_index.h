#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/result.h"
#include "base/store_geometry.h"
#include "storage/map/table.h"
#include "storage/map/table_entries.h"

namespace pagepool {

inline constexpr std::size_t kMaxDirectoryPartEntryCount = 512;

[[nodiscard]] std::size_t get_entry_size_bytes(TableId table);
[[nodiscard]] const char* get_table_name(TableId table);

// Names a part: consecutive entries of one table. Its bytes are its encoding.
struct PartReference {
  static constexpr std::uint64_t kKeyEnd = std::uint64_t{1} << 56;

  static constexpr std::uint64_t make_key(TableId table, std::uint64_t first_key) {
    return static_cast<std::uint64_t>(table) * kKeyEnd + first_key;
  }

  bool operator==(const PartReference&) const = default;

  [[nodiscard]] std::uint64_t get_key() const { return table_and_first_key; }
  [[nodiscard]] TableId get_table() const { return static_cast<TableId>(get_key() / kKeyEnd); }
  [[nodiscard]] std::uint64_t get_first_key() const { return get_key() % kKeyEnd; }
  // Without the padding.
  [[nodiscard]] std::size_t get_size_bytes() const {
    return entry_count * get_entry_size_bytes(get_table());
  }
  [[nodiscard]] bool is_valid() const;

  std::uint64_t table_and_first_key = 0;
  // The part, and the leaves that it names, include the journal records up to this one.
  std::uint64_t covered_sequence = 0;
  StoreAddress address = 0;
  std::uint32_t entry_count = 0;  // If it is 0, nothing is stored.
  std::uint32_t checksum = 0;
};

// A reference, with the end of the keys that it covers.
struct Part {
  bool operator==(const Part&) const = default;

  PartReference reference;
  std::uint64_t end_key = 0;
};

// Decodes the blocks of `part`. Fails with kCorruption unless they have its entries.
template <typename Entry>
Result<std::span<const Entry>> decode_part(const Part& part, std::span<const std::byte> blocks) {
  const PartReference& reference = part.reference;
  const std::size_t size_bytes = reference.entry_count * sizeof(Entry);
  if (size_bytes <= blocks.size() &&
      compute_crc32c(blocks.first(size_bytes)) == reference.checksum) {
    const std::span entries(reinterpret_cast<const Entry*>(blocks.data()), reference.entry_count);
    if (entries.empty() ||
        (are_entries_valid(entries) && entries.front().get_key() >= reference.get_first_key() &&
         entries.back().get_key() < part.end_key))
      return entries;
  }
  return make_error(ErrorCode::kCorruption, "the part of the {} at address {} is damaged",
                    get_table_name(Entry::kTable), reference.address);
}

// The references to the parts of all tables, ascending by table and first key.
class PartIndex {
 public:
  // Each table has one part, without entries.
  PartIndex();
  // Fails with kCorruption unless `blocks` start with the valid index that `root` names.
  static Result<PartIndex> decode_index(std::span<const std::byte> blocks,
                                        const StoreGeometry& geometry, const StoreRoot& root);

  bool operator==(const PartIndex&) const = default;

  // The encoding, without the padding.
  [[nodiscard]] std::span<const std::byte> get_bytes() const {
    return std::as_bytes(get_references());
  }
  [[nodiscard]] std::span<const PartReference> get_references() const { return references_; }
  [[nodiscard]] std::span<const PartReference> get_references(TableId table) const;
  // Returns the part that covers `key`. The last part of the directory ends at kMapKeyEnd.
  [[nodiscard]] Part find_part(TableId table, std::uint64_t key) const;
  // No part needs the journal records up to this one.
  [[nodiscard]] std::uint64_t get_min_covered_sequence() const;

  // Replaces the references of one table from the first key of `references` to below `end_key`.
  void replace_references(std::span<const PartReference> references,
                          std::uint64_t end_key = PartReference::kKeyEnd);

 private:
  std::vector<PartReference> references_;
};

}  // namespace pagepool
