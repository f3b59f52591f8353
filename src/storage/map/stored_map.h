#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/store_geometry.h"
#include "base/store_root.h"
#include "storage/map/journal.h"
#include "storage/map/part_index.h"
#include "storage/map/table.h"

namespace pagepool {

// The tables other than the directory.
struct StoreTables {
  bool operator==(const StoreTables&) const = default;

  Table<SlotEntry> slots;
  Table<SegmentEntry> segments;
  Table<VolumeEntry> volumes;
  Table<TermEntry> terms;
  Table<GroupEntry> group;
};

// The result of a write-back. It has no journal record.
struct WrittenTables {
  StoreRoot root;
  PartIndex index;
  Table<SegmentEntry> changed_segments;  // Those that it has filled or freed.
};

// What one root names, in private memory, except the directory and the leaves. It does no I/O:
// MapReader creates it, and the checkpointer keeps it equal to the newest root.
class StoredMap {
 public:
  // `tables` has the entries of the parts that `index` names, except those of the segment table.
  StoredMap(const StoreGeometry& geometry, const StoreRoot& root, PartIndex index,
            StoreTables tables, Journal journal);

  [[nodiscard]] const StoreGeometry& get_geometry() const { return geometry_; }
  [[nodiscard]] const StoreRoot& get_root() const { return root_; }
  [[nodiscard]] const PartIndex& get_index() const { return index_; }
  [[nodiscard]] const Journal& get_journal() const { return journal_; }
  // They include the journal. The segment table is empty unless has_segment_table().
  [[nodiscard]] const StoreTables& get_tables() const { return tables_; }
  [[nodiscard]] bool has_segment_table() const { return has_segment_table_; }

  // Takes the entries of the segment table's parts, and applies the journal to them.
  void set_segment_table(Table<SegmentEntry> stored_segments);

  // Each of these three follows one commit, whose root has the next sequence number.
  void apply_commit(const StoreRoot& root, const JournalRecord& record);
  void apply_write_back(WrittenTables written);
  // For a root that names the same index and journal, such as that of a start.
  void apply_root(const StoreRoot& root);

 private:
  template <typename Entry>
  void apply_entries(std::uint64_t sequence, std::span<const Entry> entries, Table<Entry>& table);
  void apply_record(const JournalRecord& record);
  void drop_old_entries();

  StoreGeometry geometry_;
  StoreRoot root_;
  PartIndex index_;
  StoreTables tables_;
  Journal journal_;
  bool has_segment_table_ = false;
};

}  // namespace pagepool
