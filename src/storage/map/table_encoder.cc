#include "storage/map/table_encoder.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "storage/map/mirrored_item.h"

namespace pagepool {

TableEncoder::TableEncoder(const StoredMap& map, std::span<const DirectoryRange> directory,
                           Table<SegmentEntry> segments)
    : map_(map), segments_(std::move(segments)), written_{map.get_root(), map.get_index()} {
  const std::uint64_t sequence = written_.root.sequence++;
  for (const DirectoryRange& range : directory)
    add_parts(std::span(range.entries), range.covered_sequence, range.first_key, range.end_key);
  // encode_tables() changes these entries in place.
  add_parts(segments_.get_entries(), sequence);
  add_parts(map.get_tables().slots.get_entries(), sequence);
  add_parts(map.get_tables().volumes.get_entries(), sequence);
  add_parts(map.get_tables().terms.get_entries(), sequence);
  add_parts(map.get_tables().group.get_entries(), sequence);
  index_item_ = place_item(written_.index.get_bytes());
}

template <typename Entry>
void TableEncoder::add_parts(std::span<const Entry> entries, std::uint64_t covered_sequence,
                             std::uint64_t first_key, std::uint64_t end_key) {
  std::size_t max_count = get_max_item_size_bytes(map_.get_geometry()) / sizeof(Entry);
  if (Entry::kTable == TableId::kDirectory)
    max_count = std::min(max_count, kMaxDirectoryPartEntryCount);
  PartRun& run = runs_.emplace_back(PartRun{end_key});
  do {
    const std::span<const Entry> part = entries.first(std::min(entries.size(), max_count));
    entries = entries.subspan(part.size());
    run.references.push_back(
        {.table_and_first_key = PartReference::make_key(
             Entry::kTable, run.references.empty() ? first_key : part.front().get_key()),
         .covered_sequence = covered_sequence,
         .entry_count = static_cast<std::uint32_t>(part.size())});
    run.items.push_back(part.empty() ? Item() : place_item(std::as_bytes(part)));
  } while (!entries.empty());
  written_.index.replace_references(run.references, end_key);
}

TableEncoder::Item TableEncoder::place_item(std::span<const std::byte> bytes) {
  const StoreGeometry& geometry = map_.get_geometry();
  PAGEPOOL_CHECK(bytes.size() <= get_max_item_size_bytes(geometry), "size_bytes={}", bytes.size());
  if (image_sizes_.empty() ||
      image_sizes_.back() + bytes.size() > geometry.get_mirror_offset_bytes())
    image_sizes_.push_back(0);
  const Item item{bytes, image_sizes_.size() - 1, image_sizes_.back()};
  image_sizes_.back() += pad_to_blocks(bytes.size());
  return item;
}

EncodedTables TableEncoder::encode_tables(std::span<const SegmentNumber> leaf_segments,
                                          std::span<const SegmentNumber> table_segments) {
  PAGEPOOL_CHECK(table_segments.size() == get_segment_count(), "segment_count={} expected={}",
                 table_segments.size(), get_segment_count());
  std::vector<TableSegmentImage> images;
  for (std::size_t index = 0; index < table_segments.size(); ++index) {
    images.push_back(
        {table_segments[index], std::make_shared<const AlignedBuffer>(image_sizes_[index])});
  }
  const auto get_item_address = [&](const Item& item) {
    return map_.get_geometry().get_address(table_segments[item.image_index], item.offset_bytes);
  };
  // Returns the item's checksum.
  const auto store_item = [&](const Item& item) {
    const std::span<std::byte> blocks = images[item.image_index].blocks->get_bytes().subspan(
        item.offset_bytes, pad_to_blocks(item.bytes.size()));
    std::fill(std::ranges::copy(item.bytes, blocks.begin()).out, blocks.end(), std::byte{0});
    return compute_crc32c(item.bytes);
  };
  const auto update_references = [&](const auto& update) {
    for (PartRun& run : runs_) {
      for (std::size_t index = 0; index < run.items.size(); ++index) {
        if (!run.items[index].bytes.empty()) update(run.references[index], run.items[index]);
      }
      written_.index.replace_references(run.references, run.end_key);
    }
  };

  // The segment table depends on the addresses in the index, and the index on its checksums.
  update_references([&](PartReference& reference, const Item& item) {
    reference.address = get_item_address(item);
  });
  written_.root.index_address = get_item_address(index_item_);
  trim_journal();
  free_unreachable_segments();
  for (const SegmentNumber segment : leaf_segments)
    set_segment_state(segment, SegmentState::kLeaves);
  for (const SegmentNumber segment : table_segments)
    set_segment_state(segment, SegmentState::kTables);
  update_references(
      [&](PartReference& reference, const Item& item) { reference.checksum = store_item(item); });

  index_item_.bytes = written_.index.get_bytes();
  written_.root.index_checksum = store_item(index_item_);
  written_.root.index_reference_count = written_.index.get_references().size();
  return {std::move(images), std::move(written_)};
}

void TableEncoder::set_segment_state(SegmentNumber segment, SegmentState state) {
  const SegmentEntry* old_entry = segments_.find_entry(segment);
  const bool is_freed = state == SegmentState::kFree;
  PAGEPOOL_CHECK(old_entry != nullptr && (old_entry->state == SegmentState::kFree) != is_freed &&
                     !written_.changed_segments.find_entry(segment),
                 "segment={} new_state={}", segment, static_cast<int>(state));
  const SegmentEntry entry{.segment = segment,
                           .state = state,
                           .is_fully_written = old_entry->is_fully_written,
                           .age = is_freed ? 0 : written_.root.sequence};
  segments_.put_entry(entry);
  written_.changed_segments.put_entry(entry);
}

void TableEncoder::trim_journal() {
  StoreRoot& root = written_.root;
  std::uint64_t dropped_bytes =
      root.get_journal_size_bytes() -
      map_.get_journal().count_bytes_after(written_.index.get_min_covered_sequence());
  root.extents = {};
  root.extent_count = 0;
  for (JournalExtent extent : map_.get_root().get_extents()) {
    const auto size_bytes =
        std::min<std::uint64_t>(dropped_bytes, extent.end_bytes - extent.begin_bytes);
    dropped_bytes -= size_bytes;
    extent.begin_bytes += size_bytes;
    if (extent.begin_bytes != extent.end_bytes) root.extents[root.extent_count++] = extent;
  }
}

void TableEncoder::free_unreachable_segments() {
  const StoreGeometry& geometry = map_.get_geometry();
  std::set<SegmentNumber> named_segments;
  for (const JournalExtent& extent : written_.root.get_extents())
    named_segments.insert(extent.segment);
  for (const PartReference& reference : written_.index.get_references()) {
    if (reference.entry_count != 0) named_segments.insert(geometry.get_segment(reference.address));
  }
  // The root that stored a part's leaves has a higher sequence number than the part covers.
  const std::uint64_t max_unreachable_age = written_.index.get_min_covered_sequence();
  for (const SegmentEntry& entry : segments_.get_entries()) {
    if (entry.state == SegmentState::kLeaves
            ? entry.age <= max_unreachable_age
            : entry.state > SegmentState::kLeaves && !named_segments.contains(entry.segment))
      set_segment_state(entry.segment, SegmentState::kFree);
  }
}

}  // namespace pagepool
