#include "storage/map/journal.h"

#include <algorithm>
#include <set>

namespace pagepool {

std::size_t Journal::count_records_through(std::uint64_t sequence) const {
  return std::ranges::upper_bound(records_, sequence, {}, &JournalRecord::sequence) -
         records_.begin();
}

std::uint64_t Journal::count_bytes_after(std::uint64_t sequence) const {
  std::uint64_t size_bytes = 0;
  for (std::size_t index = count_records_through(sequence); index < records_.size(); ++index)
    size_bytes += records_[index].blocks.size();
  return size_bytes;
}

void Journal::append_record(JournalRecord record) { records_.push_back(std::move(record)); }

void Journal::drop_records_through(std::uint64_t sequence) {
  while (!records_.empty() && records_.front().sequence <= sequence) records_.pop_front();
}

template <typename Visit>
void Journal::visit_records(SequenceRange sequences, MapKey first_key, MapKey /*end_key*/,
                            const Visit& visit) const {
  const std::size_t end_index = count_records_through(sequences.last);
  for (std::size_t index = count_records_through(sequences.after); index < end_index; ++index)
    visit(records_[index], skip_entries_below(records_[index].pages, first_key));
}

void Journal::apply_changes(SequenceRange sequences, LeafSet& leaves) const {
  const MapKey first_key = leaves.get_first_key();
  const MapKey end_key = leaves.get_end_key();
  const auto apply_record = [&](const JournalRecord& record, std::span<const RecordEntry> entries) {
    for (const MapTruncation& truncation :
         select_entries(record.truncations, get_key_volume_index(first_key),
                        get_key_volume_index(end_key - 1) + 1))
      leaves.apply_truncation(truncation);
    Leaf* leaf = nullptr;
    MapKey leaf_end_key = 0;
    for (const RecordEntry& entry : entries) {
      const MapKey key = entry.get_key();
      if (key >= end_key) break;
      if (key >= leaf_end_key) {
        leaf = &leaves.find_or_add_leaf(key);
        leaf_end_key = get_leaf_key(key) + kLeafPageCount;
      }
      leaf->set_page(key % kLeafPageCount, entry.get_version(), entry.get_location());
    }
  };
  visit_records(sequences, first_key, end_key, apply_record);
}

MapKey Journal::limit_key_range(SequenceRange sequences, MapKey first_key, MapKey end_key,
                                std::size_t max_leaf_count) const {
  if ((end_key - first_key) / kLeafPageCount <= max_leaf_count) return end_key;
  std::set<MapKey> leaf_keys;
  const auto add_leaves = [&](const JournalRecord&, std::span<const RecordEntry> entries) {
    MapKey leaf_end_key = 0;
    for (const RecordEntry& entry : entries) {
      if (entry.get_key() >= end_key) break;
      if (entry.get_key() < leaf_end_key) continue;
      leaf_end_key = *leaf_keys.insert(get_leaf_key(entry.get_key())).first + kLeafPageCount;
      if (leaf_keys.size() > max_leaf_count)
        end_key = leaf_keys.extract(std::prev(leaf_keys.end())).value();
    }
  };
  visit_records(sequences, first_key, end_key, add_leaves);
  return end_key;
}

}  // namespace pagepool
