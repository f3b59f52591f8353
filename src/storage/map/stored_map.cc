#include "storage/map/stored_map.h"

#include "base/check.h"

namespace pagepool {

StoredMap::StoredMap(const StoreGeometry& geometry, const StoreRoot& root, PartIndex index,
                     StoreTables tables, Journal journal)
    : geometry_(geometry),
      root_(root),
      index_(std::move(index)),
      tables_(std::move(tables)),
      journal_(std::move(journal)) {
  for (const JournalRecord& record : journal_.get_records()) apply_record(record);
  drop_old_entries();
}

void StoredMap::set_segment_table(Table<SegmentEntry> stored_segments) {
  tables_.segments = std::move(stored_segments);
  has_segment_table_ = true;
  for (const JournalRecord& record : journal_.get_records())
    apply_entries(record.sequence, record.segments, tables_.segments);
}

void StoredMap::apply_commit(const StoreRoot& root, const JournalRecord& record) {
  PAGEPOOL_CHECK(record.sequence == root.sequence && record.checksum == root.journal_checksum,
                 "record_sequence={} root_sequence={}", record.sequence, root.sequence);
  apply_record(record);
  journal_.append_record(record);
  apply_root(root);
}

void StoredMap::apply_write_back(WrittenTables written) {
  index_ = std::move(written.index);
  if (has_segment_table_) tables_.segments.put_entries(written.changed_segments.get_entries());
  journal_.drop_records_through(index_.get_min_covered_sequence());
  apply_root(written.root);
}

void StoredMap::apply_root(const StoreRoot& root) {
  PAGEPOOL_CHECK(root.sequence == root_.sequence + 1, "old_sequence={} new_sequence={}",
                 root_.sequence, root.sequence);
  root_ = root;
  drop_old_entries();
}

template <typename Entry>
void StoredMap::apply_entries(std::uint64_t sequence, std::span<const Entry> entries,
                              Table<Entry>& table) {
  for (const Entry& entry : entries) {
    if (sequence > index_.find_part(Entry::kTable, entry.get_key()).reference.covered_sequence)
      table.put_entry(entry);
  }
}

void StoredMap::apply_record(const JournalRecord& record) {
  apply_entries(record.sequence, record.slots, tables_.slots);
  if (has_segment_table_) apply_entries(record.sequence, record.segments, tables_.segments);
  apply_entries(record.sequence, record.volumes, tables_.volumes);
  apply_entries(record.sequence, record.terms, tables_.terms);
  apply_entries(record.sequence, record.group, tables_.group);
}

void StoredMap::drop_old_entries() {
  tables_.slots.erase_entries_below(geometry_.get_slot_number(root_.retained_lsn));
  const std::span<const TermEntry> terms = tables_.terms.get_entries();
  if (terms.size() > TermEntry::kMaxCount)
    tables_.terms.erase_entries_below(terms.last(TermEntry::kMaxCount).front().term);
}

}  // namespace pagepool
