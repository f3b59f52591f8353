#include "store/slot_changes.h"

#include <algorithm>
#include <map>

#include "pool/log_index.h"
#include "pool/unsealed_volume_records.h"

namespace pagepool {

std::vector<RecordEntry> list_slot_records(const SharedState& shared, const SlotEntry& slot,
                                           Lsn first_lsn) {
  const StoreGeometry& geometry = shared.get_config().geometry;
  const Lsn start_lsn = geometry.get_slot_start_lsn(slot.slot_number);
  const LogIndex index(shared);
  std::vector<RecordEntry> records;
  for (Lsn lsn = std::max(first_lsn, start_lsn); lsn < start_lsn + geometry.slot_block_count;
       ++lsn) {
    const std::optional<LoggedPage> page = index.find_page(lsn);
    if (!page) continue;
    const StoreAddress address = geometry.get_address(
        slot.segment, page->extent.position_bytes - start_lsn * kBlockSizeBytes);
    records.emplace_back(page->key, page->version,
                         RecordLocation::make_location(address, page->extent.size_bytes));
  }
  return records;
}

JournalChanges collect_log_changes(const SharedState& shared, Lsn first_lsn, Lsn end_lsn,
                                   std::vector<RecordEntry> records) {
  struct IndexChange {
    VolumeRecord newest_record;
    std::uint32_t retained_count = 0;  // By the volume records that the loop below has passed.
  };
  std::map<std::uint32_t, IndexChange> index_changes;
  std::vector<LoggedVolumeRecord> volume_records =
      UnsealedVolumeRecords(shared).list_records(first_lsn, end_lsn);
  const auto pass_volume_records_above = [&](Lsn lsn) {
    for (; !volume_records.empty() && volume_records.back().lsn >= lsn; volume_records.pop_back()) {
      const VolumeRecord& record = volume_records.back().record;
      const std::uint32_t count = record.is_live() ? record.count_retained_pages() : 0;
      IndexChange& change =
          index_changes.try_emplace(get_volume_index(record.id), IndexChange{record, count})
              .first->second;
      change.retained_count = std::min(change.retained_count, count);
    }
  };

  JournalChanges changes;
  for (; !records.empty(); records.pop_back()) {
    const RecordEntry& record = records.back();
    pass_volume_records_above(record.get_version().lsn);
    const auto change = index_changes.find(get_key_volume_index(record.get_key()));
    const bool is_void = change != index_changes.end() &&
                         record.get_page_key().page_number >= change->second.retained_count;
    if (!is_void) changes.pages.push_back(record);
  }
  pass_volume_records_above(0);
  sort_record_entries(changes.pages);
  for (const auto& [volume_index, change] : index_changes) {
    changes.volumes.put_entry(VolumeEntry::make_entry(change.newest_record));
    changes.truncations.put_entry({volume_index, change.retained_count});
  }
  return changes;
}

void keep_imported_pages(const StoredMap& map, JournalChanges& changes) {
  for (const auto [volume_index, retained_count] : changes.truncations.get_entries()) {
    const VolumeEntry* stored = map.get_tables().volumes.find_entry(volume_index);
    if (stored == nullptr) continue;
    VolumeEntry entry = *changes.volumes.find_entry(volume_index);
    entry.imported_page_count = std::min(stored->imported_page_count, retained_count);
    entry.unconverted_page_count = std::min(stored->unconverted_page_count, retained_count);
    changes.volumes.put_entry(entry);
  }
}

}  // namespace pagepool
