#include "storage/map/part_index.h"

#include <algorithm>
#include <array>

#include "storage/map/mirrored_item.h"

namespace pagepool {
namespace {

struct TableDescription {
  const char* name;
  std::size_t entry_size_bytes;
};

constexpr std::array<TableDescription, kTableIds.size()> kTableDescriptions = {{
    {"slot table", sizeof(SlotEntry)},
    {"segment table", sizeof(SegmentEntry)},
    {"volume table", sizeof(VolumeEntry)},
    {"term table", sizeof(TermEntry)},
    {"group table", sizeof(GroupEntry)},
    {"directory", sizeof(DirectoryEntry)},
}};

}  // namespace

std::size_t get_entry_size_bytes(TableId table) {
  return kTableDescriptions.at(static_cast<std::size_t>(table) - 1).entry_size_bytes;
}

const char* get_table_name(TableId table) {
  return kTableDescriptions.at(static_cast<std::size_t>(table) - 1).name;
}

bool PartReference::is_valid() const {
  if (get_table() != TableId::kDirectory)
    return get_table() >= TableId::kSlots && get_table() < TableId::kDirectory;
  return get_first_key() < kMapKeyEnd && get_first_key() % kLeafPageCount == 0 &&
         entry_count <= kMaxDirectoryPartEntryCount;
}

PartIndex::PartIndex() {
  for (const TableId table : kTableIds) references_.push_back({PartReference::make_key(table, 0)});
}

Result<PartIndex> PartIndex::decode_index(std::span<const std::byte> blocks,
                                          const StoreGeometry& geometry, const StoreRoot& root) {
  const Failure failure =
      make_error(ErrorCode::kCorruption, "the index at address {} is damaged", root.index_address);
  const std::size_t size_bytes = root.index_reference_count * sizeof(PartReference);
  if (size_bytes > blocks.size() || compute_crc32c(blocks.first(size_bytes)) != root.index_checksum)
    return failure;
  PartIndex index;
  index.references_.resize(root.index_reference_count);
  std::ranges::copy(blocks.first(size_bytes),
                    std::as_writable_bytes(std::span(index.references_)).begin());
  if (!are_entries_valid(index.get_references())) return failure;
  for (const PartReference& reference : index.references_) {
    if (reference.covered_sequence >= root.sequence ||
        !is_valid_item_range(geometry, reference.address, reference.get_size_bytes()))
      return failure;
  }
  for (const TableId table : kTableIds) {
    const std::span<const PartReference> references = index.get_references(table);
    if (references.empty() || references.front().get_first_key() != 0) return failure;
  }
  return index;
}

std::span<const PartReference> PartIndex::get_references(TableId table) const {
  return select_entries(get_references(), PartReference::make_key(table, 0),
                        PartReference::make_key(table, PartReference::kKeyEnd));
}

Part PartIndex::find_part(TableId table, std::uint64_t key) const {
  const auto next = std::ranges::upper_bound(references_, PartReference::make_key(table, key), {},
                                             &PartReference::get_key);
  if (next != references_.end() && next->get_table() == table)
    return {*std::prev(next), next->get_first_key()};
  return {*std::prev(next), table == TableId::kDirectory ? kMapKeyEnd : PartReference::kKeyEnd};
}

std::uint64_t PartIndex::get_min_covered_sequence() const {
  return std::ranges::min(references_, {}, &PartReference::covered_sequence).covered_sequence;
}

void PartIndex::replace_references(std::span<const PartReference> references,
                                   std::uint64_t end_key) {
  const auto find_position = [&](std::uint64_t key) {
    return std::ranges::lower_bound(references_, key, {}, &PartReference::get_key);
  };
  const PartReference& first = references.front();
  const auto position =
      references_.erase(find_position(first.get_key()),
                        find_position(PartReference::make_key(first.get_table(), end_key)));
  references_.insert(position, references.begin(), references.end());
}

}  // namespace pagepool
