#include "storage/map/journal.h"

#include <algorithm>
#include <array>
#include <bit>
#include <set>
#include <utility>

namespace pagepool {
namespace {

constexpr std::size_t kParallelSearchCount = 32;

// Returns how many page entries of each record are below `key`. Nearly every probe of a binary
// search misses the cache, so the searches take turns, and each prefetches its next probe.
std::array<std::size_t, kParallelSearchCount> count_entries_below(
    std::span<const JournalRecord* const> records, MapKey key) {
  std::array<std::size_t, kParallelSearchCount> offsets{};
  std::array<std::span<const RecordEntry>, kParallelSearchCount> ranges;
  for (std::size_t index = 0; index < records.size(); ++index) {
    ranges[index] = records[index]->pages;
    __builtin_prefetch(ranges[index].data() + ranges[index].size() / 2);
  }
  for (bool is_searching = true; std::exchange(is_searching, false);) {
    for (std::size_t index = 0; index < records.size(); ++index) {
      std::span<const RecordEntry>& range = ranges[index];
      if (range.empty()) continue;
      const std::size_t middle = range.size() / 2;
      const std::size_t is_below = range[middle].get_key() < key;
      offsets[index] += is_below * (middle + 1);
      range = range.subspan(is_below * (middle + 1), (range.size() - is_below) / 2);
      __builtin_prefetch(range.data() + range.size() / 2);
      is_searching = true;
    }
  }
  return offsets;
}

}  // namespace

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
  while (!records_.empty() && records_.front().sequence <= sequence) {
    records_.pop_front();
    if (!filters_.empty() && ++dropped_record_count_ == RecordFilter::kRecordCount) {
      filters_.pop_front();
      dropped_record_count_ = 0;
    }
  }
}

bool Journal::extend_filters() const {
  if (filters_.empty()) dropped_record_count_ = 0;
  const std::size_t first_index =
      filters_.size() * RecordFilter::kRecordCount - dropped_record_count_;
  const std::size_t end_index = first_index + RecordFilter::kRecordCount;
  if (end_index > records_.size()) return false;
  std::size_t entry_count = 0;
  for (std::size_t index = first_index; index < end_index; ++index)
    entry_count += records_[index].pages.size() + records_[index].truncations.size();
  RecordFilter& filter = filters_.emplace_back(entry_count);
  for (std::size_t index = first_index; index < end_index; ++index)
    filter.add_record(index - first_index, records_[index]);
  return true;
}

std::vector<const JournalRecord*> Journal::select_records(SequenceRange sequences, MapKey first_key,
                                                          MapKey end_key) const {
  std::size_t first_index = count_records_through(sequences.after);
  const std::size_t end_index = count_records_through(sequences.last);
  std::vector<const JournalRecord*> selected;
  if (end_key - first_key == kLeafPageCount && !filters_.empty()) {
    std::size_t filtered_count = -dropped_record_count_;  // Modulo 2^64, as `index` is.
    for (const RecordFilter& filter : filters_) {
      for (std::uint64_t bits = filter.find_records(first_key); bits != 0; bits &= bits - 1) {
        const std::size_t index = filtered_count + std::countr_zero(bits);
        if (index >= first_index && index < end_index) selected.push_back(&records_[index]);
      }
      filtered_count += RecordFilter::kRecordCount;
    }
    first_index = std::max(first_index, filtered_count);
  }
  for (std::size_t index = first_index; index < end_index; ++index)
    selected.push_back(&records_[index]);
  return selected;
}

template <typename Visit>
void Journal::visit_records(SequenceRange sequences, MapKey first_key, MapKey end_key,
                            const Visit& visit) const {
  const std::vector<const JournalRecord*> selected = select_records(sequences, first_key, end_key);
  for (std::span rest(selected); !rest.empty();) {
    const auto records = rest.first(std::min(rest.size(), kParallelSearchCount));
    rest = rest.subspan(records.size());
    const auto offsets = count_entries_below(records, first_key);
    for (std::size_t index = 0; index < records.size(); ++index)
      visit(*records[index], records[index]->pages.subspan(offsets[index]));
  }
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
