#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

#include "storage/map/journal_record.h"
#include "storage/map/leaf_set.h"
#include "storage/map/record_filter.h"

namespace pagepool {

// The sequence numbers above `after` and up to `last`.
struct SequenceRange {
  std::uint64_t after = 0;
  std::uint64_t last = UINT64_MAX;
};

// The journal's records in memory, oldest first.
class Journal {
 public:
  [[nodiscard]] const std::deque<JournalRecord>& get_records() const { return records_; }
  // Of the records above `sequence`, as in StoreRoot::get_journal_size_bytes().
  [[nodiscard]] std::uint64_t count_bytes_after(std::uint64_t sequence) const;

  void append_record(JournalRecord record);
  void drop_records_through(std::uint64_t sequence);

  // Applies the truncations and page entries of those records to the key range of `leaves`.
  void apply_changes(SequenceRange sequences, LeafSet& leaves) const;
  // Returns the highest leaf key up to `end_key` such that, from `first_key` to below it, those
  // records have entries of at most `max_leaf_count` leaves.
  [[nodiscard]] MapKey limit_key_range(SequenceRange sequences, MapKey first_key, MapKey end_key,
                                       std::size_t max_leaf_count) const;

  // Filters make apply_changes() for a single leaf about 30 times faster, and take 2 bytes per
  // entry. They are a cache. This adds one, and returns false if there is none to add.
  bool extend_filters() const;
  void drop_filters() const { filters_.clear(); }

 private:
  // Returns those that may change the key range, oldest first.
  [[nodiscard]] std::vector<const JournalRecord*> select_records(SequenceRange sequences,
                                                                 MapKey first_key,
                                                                 MapKey end_key) const;
  [[nodiscard]] std::size_t count_records_through(std::uint64_t sequence) const;
  // Calls visit(record, its page entries from first_key on), oldest first. It may skip records
  // without a change below `end_key`.
  template <typename Visit>
  void visit_records(SequenceRange sequences, MapKey first_key, MapKey end_key,
                     const Visit& visit) const;

  std::deque<JournalRecord> records_;
  // Each is for the next RecordFilter::kRecordCount records. The first one also counts this many
  // dropped ones.
  mutable std::deque<RecordFilter> filters_;
  mutable std::size_t dropped_record_count_ = 0;
};

}  // namespace pagepool
