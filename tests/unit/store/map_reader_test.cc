#include <gmock/gmock.h>

#include "unit/store/map_fixture.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class MapReaderTest : public MapFixture {
 protected:
  // Four stored leaves, and three journal records of one block each.
  void SetUp() override {
    create_store({5 * kLeafPageCount});
    store_leaves(4);
    for (MapKey key = 1; key <= 3; ++key) {
      write_page(key);
      commit_changes();
    }
  }

  [[nodiscard]] StoreAddress get_record_address(std::uint32_t index) const {
    const JournalExtent extent = get_map().get_root().get_extents().front();
    return kGeometry.get_address(extent.segment, extent.begin_bytes + index * kBlockSizeBytes);
  }
  void expect_refusal(const std::string& item_name) const {
    const Result<StoredMap> map = store_->read_map();
    ASSERT_FALSE(map);
    EXPECT_EQ(map.error().code, ErrorCode::kCorruption);
    EXPECT_THAT(map.error().message, HasSubstr("store's " + item_name));
  }
};

TEST_F(MapReaderTest, EitherCopyOfEachMirroredItemSuffices) {
  const std::array addresses = {get_map().get_root().index_address,
                                find_part_address(TableId::kVolumes),
                                find_part_address(TableId::kDirectory),
                                get_record_address(0),
                                get_record_address(1),
                                get_record_address(2)};
  for (std::size_t first_copy = 0; first_copy < 2; ++first_copy) {
    const auto flip_bits = [&] {
      for (std::size_t index = 0; index < addresses.size(); ++index) {
        flip_bit(
            get_store_path(),
            addresses[index] + 16 + (first_copy + index) % 2 * kGeometry.get_mirror_offset_bytes());
      }
    };
    flip_bits();
    EXPECT_TRUE(are_pages_expected(read_stored_pages()));
    flip_bits();
  }
}

TEST_F(MapReaderTest, ValidRecordOfAnEarlierUseInOneCopyIsIgnored) {
  const JournalRecord& second = get_map().get_journal().get_records()[1];
  overwrite_file(get_store_path(), get_record_address(1),
                 encode_journal_record({}, second.sequence, second.previous_checksum).blocks);
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapReaderTest, LostLastRecordIsNotTakenForTorn) {
  damage_both_copies(get_record_address(2) + 64);
  expect_refusal("journal");
}

TEST_F(MapReaderTest, LostIndexIsRefused) {
  damage_both_copies(get_map().get_root().index_address);
  expect_refusal("index");
}

TEST_F(MapReaderTest, LostVolumeTableIsRefused) {
  damage_both_copies(find_part_address(TableId::kVolumes));
  expect_refusal("volume table");
}

// LEAF_CHECKSUM
TEST_F(MapReaderTest, OlderLeafIsDamageExceptForThePagesOfTheJournal) {
  const std::vector<std::byte> older_leaf = read_bytes(find_leaf_address(0), kLeafSizeBytes);
  store_->write_back_journal();
  overwrite_file(get_store_path(), find_leaf_address(0), older_leaf);
  expect_damaged_leaf(0);
  write_page(7);
  commit_changes();
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapReaderTest, LostPartOfTheDirectoryDamagesAllLeavesThatItsVolumesCanHave) {
  store_->write_back_journal();
  damage_both_copies(find_part_address(TableId::kDirectory));
  for (MapKey index = 0; index < 5; ++index) expect_damaged_leaf(index * kLeafPageCount);
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapReaderTest, LostSegmentTableIsRebuiltFromTheMap) {
  const RecordLocation location = RecordLocation::make_location(kGeometry.get_address(99), 800);
  changes_.pages.emplace_back(PageKey{MapStore::kFirstVolumeId, 9}, PageVersion{20}, location);
  changes_.segments.put_entry({99, SegmentState::kData});
  changes_.slots.put_entry({1000, 1, 98});
  changes_.segments.put_entry({98, SegmentState::kSlot});
  commit_changes();
  store_->write_back_journal();
  commit_changes();
  damage_both_copies(find_part_address(TableId::kSegments));

  StoredMap map = require_value(store_->read_map());
  ASSERT_TRUE(read_segment_table(store_->get_paths(), map));
  for (const SegmentEntry& expected : get_map().get_tables().segments.get_entries()) {
    const SegmentEntry* entry = map.get_tables().segments.find_entry(expected.segment);
    EXPECT_EQ(entry != nullptr ? entry->state : SegmentState::kFree, expected.state)
        << "segment=" << expected.segment;
  }
  EXPECT_EQ(map.get_tables().segments.find_entry(99)->live_bytes, 800U);
}

TEST_F(MapReaderTest, OnlyTheNewestTermsAndTheRetainedSlotsRemain) {
  for (std::uint64_t number = 1; number <= 200; ++number) {
    changes_.terms.put_entry({number});
    changes_.slots.put_entry({number});
  }
  commit_changes();
  const StoredMap map = require_value(store_->read_map());
  EXPECT_EQ(map.get_tables().terms.get_entries().front().term, 73U);
  EXPECT_EQ(map.get_tables().slots.get_entries().front().slot_number, 4U);
}

}  // namespace
}  // namespace pagepool
