#include "storage/map/journal.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace pagepool {
namespace {

// Random records for three volumes of 40 leaves each.
class JournalTest : public testing::Test {
 protected:
  [[nodiscard]] MapKey choose_key() {
    return make_map_key(random_() % 3, random_() % (40 * kLeafPageCount));
  }

  void append_random_record() {
    JournalChanges changes;
    const std::uint64_t sequence = 2 * (history_.size() + 1);
    if (const MapKey key = choose_key(); random_() % 40 == 0)
      changes.truncations.put_entry({get_key_volume_index(key), get_key_page_number(key)});
    for (std::uint64_t count = random_() % 20; count != 0; --count) {
      const MapKey key = choose_key();
      changes.pages.emplace_back(PageKey{get_key_volume_index(key), get_key_page_number(key)},
                                 PageVersion{kFirstLsn + sequence}, RecordLocation{8});
    }
    sort_record_entries(changes.pages);
    history_.push_back(encode_journal_record(changes, sequence, 0));
    journal_.append_record(history_.back());
  }

  [[nodiscard]] Leaf compute_expected_leaf(MapKey leaf_key, SequenceRange sequences) const {
    Leaf leaf{.first_key = leaf_key};
    for (const JournalRecord& record : history_) {
      if (record.sequence <= sequences.after || record.sequence > sequences.last) continue;
      for (const MapTruncation& truncation : record.truncations) {
        for (std::uint32_t index = 0; index < kLeafPageCount; ++index) {
          if (truncation.volume_index == get_key_volume_index(leaf_key) &&
              get_key_page_number(leaf_key) + index >= truncation.page_count)
            leaf.set_page(index, {}, {});
        }
      }
      for (const RecordEntry& entry : record.pages) {
        if (get_leaf_key(entry.get_key()) == leaf_key)
          leaf.set_page(entry.get_key() - leaf_key, entry.get_version(), entry.get_location());
      }
    }
    return leaf;
  }

  std::mt19937_64 random_{1};
  std::vector<JournalRecord> history_;
  Journal journal_;
};

TEST_F(JournalTest, LookupIsTheSameWithFiltersWhileRecordsAreAddedAndDropped) {
  std::uint64_t dropped_sequence = 0;
  int filter_count = 0;
  for (int round = 0; round < 300; ++round) {
    for (int count = 0; count < 5; ++count) append_random_record();
    const std::uint64_t sequence = history_.back().sequence;
    if (random_() % 4 == 0) filter_count += journal_.extend_filters() ? 1 : 0;
    if (random_() % 100 == 0) journal_.drop_filters();
    if (random_() % 30 == 0) {
      dropped_sequence += random_() % (sequence - dropped_sequence);
      journal_.drop_records_through(dropped_sequence);
    }
    SequenceRange sequences{dropped_sequence};
    if (round % 2 == 0) sequences = {dropped_sequence + random_() % 99, sequence - random_() % 9};
    const MapKey leaf_key = get_leaf_key(choose_key());
    LeafSet leaves(leaf_key, leaf_key + kLeafPageCount);
    journal_.apply_changes(sequences, leaves);
    ASSERT_TRUE(leaves.find_or_add_leaf(leaf_key) == compute_expected_leaf(leaf_key, sequences))
        << "round=" << round;
  }
  EXPECT_GE(filter_count, 15);
}

TEST_F(JournalTest, KeyRangeEndsAtTheFirstLeafBeyondTheLimit) {
  std::set<MapKey> leaf_keys;
  for (int count = 0; count < 8; ++count) {
    append_random_record();
    for (const RecordEntry& entry : history_.back().pages)
      leaf_keys.insert(get_leaf_key(entry.get_key()));
  }
  for (std::size_t count = 1; count + 1 < leaf_keys.size(); ++count) {
    EXPECT_EQ(journal_.limit_key_range({}, *leaf_keys.begin() + kLeafPageCount, kMapKeyEnd, count),
              *std::next(leaf_keys.begin(), count + 1));
  }
  EXPECT_EQ(journal_.limit_key_range({}, 0, kMapKeyEnd, leaf_keys.size()), kMapKeyEnd);
}

}  // namespace
}  // namespace pagepool
