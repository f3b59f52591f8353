// Gives the map's decoders arbitrary fields behind a correct checksum. What they accept must be
// safe to use, and must encode to the same values again.

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "storage/encoding.h"
#include "storage/map/journal.h"
#include "storage/map/mirrored_item.h"
#include "storage/map/root_record.h"
#include "storage/map/segment_summary.h"
#include "storage/map/stored_map.h"

namespace pagepool {
namespace {

constexpr StoreGeometry kGeometry{4096, 32};

void change_bytes(FuzzedDataProvider& input, std::span<std::byte> bytes) {
  while (input.remaining_bytes() != 0) {
    const auto offset_bytes = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1);
    bytes[offset_bytes] = std::byte{input.ConsumeIntegral<std::uint8_t>()};
  }
}

std::vector<RecordEntry> make_entries() {
  std::vector<RecordEntry> entries;
  for (std::uint32_t index = 0; index < 4; ++index) {
    entries.emplace_back(PageKey{index / 2, index * 300}, PageVersion{16 + index, index},
                         RecordLocation::make_location(index * 4096, 4096));
  }
  return entries;
}

void fuzz_summary(FuzzedDataProvider& input) {
  std::array<std::byte, 4096> block{};
  encode_summary({.entries = make_entries()}, block);
  change_bytes(input, std::span(block).last(256));
  const auto entry_count = load_record<std::uint32_t>(std::span(block).last(12));
  const auto bytes = std::span(block).last(std::min(entry_count, 144U) * sizeof(RecordEntry) + 64);
  store_record(compute_crc32c(bytes.first(bytes.size() - 4)), bytes.last(4));
  const auto summary = decode_unlisted_summary(block, kGeometry, 0);
  if (!summary) return;
  for (const RecordEntry& entry : summary->entries) {
    const RecordLocation location = entry.get_location();
    PAGEPOOL_CHECK(location.get_address() + location.get_size_bytes() <=
                       kGeometry.get_segment_size_bytes() - block.size(),
                   "location={}", location.bits);
  }
  std::array<std::byte, 4096> encoded{};
  encode_summary(*summary, encoded);
  PAGEPOOL_CHECK(std::ranges::equal(std::span(encoded).last(bytes.size()), bytes), "summary");
}

void fuzz_journal_record(FuzzedDataProvider& input) {
  JournalChanges changes{.pages = make_entries()};
  changes.slots.put_entry({1, 2, 3});
  changes.segments.put_entry({3, SegmentState::kSlot});
  changes.truncations.put_entry({1, 700});
  const JournalRecord encoded = encode_journal_record(changes, 1, 0);
  change_bytes(input, encoded.blocks.first(256));
  const auto lengths = load_record<std::array<std::uint32_t, 7>>(encoded.blocks.subspan(24));
  constexpr std::array kSizes = {sizeof(SlotEntry),  sizeof(SegmentEntry), sizeof(VolumeEntry),
                                 sizeof(TermEntry),  sizeof(GroupEntry),   sizeof(MapTruncation),
                                 sizeof(RecordEntry)};
  std::size_t size_bytes = 64;
  for (std::size_t index = 0; index < kSizes.size(); ++index)
    size_bytes = std::min(size_bytes + lengths[index] * kSizes[index], encoded.blocks.size());
  store_record(compute_crc32c(encoded.blocks.first(size_bytes).subspan(8)),
               encoded.blocks.subspan(4));
  const auto record = decode_journal_record(encoded.buffer, encoded.blocks);
  if (!record || record->sequence == 0) return;

  Journal journal;
  journal.append_record(*record);
  StoredMap map(kGeometry, {}, {}, {}, journal);
  map.set_segment_table({});
  LeafSet leaves(0, kMapKeyEnd);
  journal.apply_changes({}, leaves);
  for (const RecordEntry& entry : record->pages) {
    const Leaf* leaf = leaves.find_leaf(get_leaf_key(entry.get_key()));
    PAGEPOOL_CHECK(leaf->get_version(entry.get_key() % kLeafPageCount) == entry.get_version(),
                   "key={}", entry.get_key());
  }
}

void fuzz_root(FuzzedDataProvider& input) {
  StoreRoot root{.sequence = 1, .extent_count = 1, .extents = {{{1, 0, 4096}}}};
  change_bytes(input, std::as_writable_bytes(std::span(&root, 1)).first(192));
  std::array<std::byte, 4096> block{};
  encode_root(root, block);
  const auto decoded = decode_root(block, root.instance_id);
  if (!decoded) return;
  PAGEPOOL_CHECK(*decoded == root && root.get_journal_size_bytes() >= root.extent_count * 4096,
                 "extent_count={}", root.extent_count);
}

void fuzz_index(FuzzedDataProvider& input) {
  const PartIndex initial;
  std::vector references(initial.get_references().begin(), initial.get_references().end());
  references.push_back({PartReference::make_key(TableId::kDirectory, 512)});
  const auto key = input.ConsumeIntegralInRange<MapKey>(0, kMapKeyEnd - 1);
  const auto bytes = std::as_writable_bytes(std::span(references));
  change_bytes(input, bytes);
  const auto index = PartIndex::decode_index(
      bytes, kGeometry,
      {.sequence = 1000, .index_reference_count = 7, .index_checksum = compute_crc32c(bytes)});
  if (!index) return;
  for (const TableId table : kTableIds) {
    const auto [reference, end_key] = index->find_part(table, key);
    PAGEPOOL_CHECK(reference.get_table() == table && reference.get_first_key() <= key &&
                       key < end_key &&
                       reference.get_size_bytes() <= get_max_item_size_bytes(kGeometry),
                   "key={} reference_key={}", key, reference.get_key());
  }
}

void fuzz_directory_part(FuzzedDataProvider& input) {
  std::array<DirectoryEntry, 3> entries = {{{512}, {1024}, {4096}}};
  const auto bytes = std::as_writable_bytes(std::span(entries));
  change_bytes(input, bytes);
  const Part part{{PartReference::make_key(TableId::kDirectory, 512), 0, 0, entries.size(),
                   compute_crc32c(bytes)},
                  1 << 20};
  if (!decode_part<DirectoryEntry>(part, bytes)) return;
  MapKey previous_key = 0;
  for (const DirectoryEntry& entry : entries) {
    PAGEPOOL_CHECK(entry.leaf_key >= previous_key + kLeafPageCount && entry.leaf_key < part.end_key,
                   "leaf_key={}", entry.leaf_key);
    previous_key = entry.leaf_key;
  }
}

void fuzz_leaf(FuzzedDataProvider& input) {
  Leaf leaf;
  change_bytes(input, std::as_writable_bytes(std::span(&leaf, 1)));
  if (!leaf.matches_entry({0, 0, leaf.compute_checksum()})) return;
  for (std::size_t index = 0; index < kLeafPageCount; ++index) {
    const Lsn lsn = leaf.versions[index];
    PAGEPOOL_CHECK(lsn < Lsn{1} << kLsnBitCount &&
                       leaf.locations[index].is_none() == (lsn == 0 || lsn == kDamagedLsn),
                   "index={} lsn={}", index, lsn);
  }
}

}  // namespace
}  // namespace pagepool

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  using namespace pagepool;
  FuzzedDataProvider input(data, size_bytes);
  input.PickValueInArray({fuzz_summary, fuzz_journal_record, fuzz_root, fuzz_index,
                          fuzz_directory_part, fuzz_leaf})(input);
  return 0;
}
