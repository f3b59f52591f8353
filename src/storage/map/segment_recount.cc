#include "storage/map/segment_recount.h"

#include <algorithm>
#include <map>

namespace pagepool {

Result<Table<SegmentEntry>> list_used_segments(BlockingReader& reader, const StoredMap& map) {
  const StoreGeometry& geometry = map.get_geometry();
  const StoreRoot& root = map.get_root();
  std::map<SegmentNumber, SegmentEntry> entries;
  const auto add_segment = [&](SegmentNumber segment, SegmentState state,
                               std::uint64_t age) -> SegmentEntry& {
    SegmentEntry& entry = entries.try_emplace(segment, SegmentEntry{segment, state}).first->second;
    entry.age = std::max(entry.age, age);
    return entry;
  };

  for (const SlotEntry& slot : map.get_tables().slots.get_entries()) {
    const bool is_sealed = slot.slot_number < geometry.get_slot_number(root.tail_lsn);
    if (slot.is_in_log_file == 0)
      add_segment(slot.segment, is_sealed ? SegmentState::kData : SegmentState::kSlot, 0);
  }
  for (const JournalExtent& extent : root.get_extents())
    add_segment(extent.segment, SegmentState::kJournal, root.sequence);
  add_segment(geometry.get_segment(root.index_address), SegmentState::kTables, root.sequence);
  for (const PartReference& reference : map.get_index().get_references()) {
    if (reference.entry_count != 0)
      add_segment(geometry.get_segment(reference.address), SegmentState::kTables, root.sequence);
  }

  const auto add_batch = [&](const LeafBatch& batch, const LeafSet& leaves) -> Status {
    for (const DirectoryEntry& entry : batch.get_part_read().get_entries())
      add_segment(geometry.get_segment(entry.address), SegmentState::kLeaves, root.sequence);
    for (const auto& leaf : leaves.get_leaves()) {
      for (std::size_t index = 0; index < kLeafPageCount; ++index) {
        const RecordLocation location = leaf->locations[index];
        if (!location.is_in_store()) continue;
        add_segment(geometry.get_segment(location.get_address()), SegmentState::kData,
                    leaf->versions[index])
            .live_bytes += location.get_size_bytes();
      }
    }
    return {};
  };
  PAGEPOOL_TRY(reader.visit_batches(map, 0, kMapKeyEnd, add_batch));

  Table<SegmentEntry> table;
  for (const auto& [segment, entry] : entries) table.put_entry(entry);
  return table;
}

}  // namespace pagepool
