#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "storage/encoding.h"
#include "storage/map/journal_record.h"
#include "storage/map/leaf.h"
#include "storage/map/mirrored_item.h"
#include "storage/map/part_index.h"
#include "storage/map/root_record.h"
#include "storage/map/segment_summary.h"
#include "storage/map/volume_leaves.h"

namespace pagepool {
namespace {

using testing::ElementsAre;

constexpr StoreGeometry kMapGeometry = StoreGeometry::make_default(8192);
constexpr VolumeId kFirstMapVolumeId = 1U << kVolumeIndexBitCount;

RecordEntry make_record_entry(std::uint32_t page_number, Lsn lsn, StoreAddress address = 0,
                              VolumeId volume_id = kFirstMapVolumeId) {
  return {
      {volume_id, page_number}, {lsn, page_number}, RecordLocation::make_location(address, 100)};
}

// Expects that `is_valid` rejects a change of each single byte.
template <typename IsValid>
void expect_detection_of_damage(std::span<std::byte> bytes, const IsValid& is_valid) {
  ASSERT_TRUE(is_valid());
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] ^= std::byte{4};
    ASSERT_FALSE(is_valid()) << "offset_bytes=" << index;
    bytes[index] ^= std::byte{4};
  }
}

TEST(RecordLocationTest, FieldsHaveTheBitsOfTheFormat) {
  EXPECT_EQ(RecordLocation::make_location(24, 5, RecordSource::kSpareFile).bits,
            0x8000'0000'0003'0005U);
  constexpr StoreAddress kMaxAddress = 512 * kTiB - 8;
  const auto location = RecordLocation::make_location(kMaxAddress, 32768, RecordSource::kLogFile);
  EXPECT_EQ(location.get_address(), kMaxAddress);
  EXPECT_EQ(location.get_size_bytes(), 32768U);
  EXPECT_EQ(location.get_source(), RecordSource::kLogFile);
  EXPECT_FALSE(RecordLocation::make_location(0, 0, RecordSource::kVolumeFile).is_none());
  EXPECT_FALSE(RecordLocation().is_in_store());
}

TEST(StoreGeometryTest, AddressOfLaterFileStartsAtItsOffsetZero) {
  const StoreAddress address = kMapGeometry.get_address(65'536 * 3 + 1, 4096);
  EXPECT_EQ(kMapGeometry.get_file_index(address), 3U);
  EXPECT_EQ(kMapGeometry.get_file_offset_bytes(address), 16 * kMiB + 256 * kKiB + 4096);
}

SegmentSummary make_summary(std::uint32_t entry_count) {
  SegmentSummary summary{{1}, {2}, 900, 7, 3};
  for (std::uint32_t index = 0; index < entry_count; ++index) {
    summary.entries.push_back(make_record_entry(entry_count - index, 16 + index,
                                                kMapGeometry.get_address(7, index * 104)));
  }
  return summary;
}

struct EncodedSummary {
  explicit EncodedSummary(const SegmentSummary& summary)
      : blocks(get_summary_size_bytes(summary.entries.size()), std::byte{0xff}),
        entry{.segment = summary.segment, .summary_checksum = encode_summary(summary, blocks)} {}
  [[nodiscard]] Result<SegmentSummary> decode_blocks() const {
    return decode_summary(blocks, kMapGeometry, entry);
  }

  std::vector<std::byte> blocks;
  SegmentEntry entry;
};

TEST(SegmentSummaryTest, SummariesOfEverySizeAreDecoded) {
  for (const std::uint32_t entry_count : {0U, 1U, 144U, 145U, 32'768U}) {
    EncodedSummary encoded(make_summary(entry_count));
    EXPECT_EQ(encoded.decode_blocks().value(), make_summary(entry_count));
    EXPECT_EQ(load_record<VolumeId>(encoded.blocks), entry_count == 144 ? kFirstMapVolumeId : 0);
    encoded.blocks.insert(encoded.blocks.begin(), 4096, std::byte{1});
    EXPECT_EQ(encoded.decode_blocks().value(), make_summary(entry_count));
  }
  EXPECT_EQ(get_summary_size_bytes(144), 4096U);
  EXPECT_EQ(get_summary_size_bytes(145), 8192U);
}

TEST(SegmentSummaryTest, DamageToAnyByteIsDetected) {
  EncodedSummary encoded(make_summary(144));
  expect_detection_of_damage(encoded.blocks, [&] { return encoded.decode_blocks().has_value(); });
}

TEST(SegmentSummaryTest, SummaryOfEarlierUseOrOtherSegmentDoesNotCount) {
  const EncodedSummary earlier(make_summary(3));
  EXPECT_FALSE(decode_summary(earlier.blocks, kMapGeometry, EncodedSummary(make_summary(4)).entry));
  EXPECT_TRUE(decode_unlisted_summary(earlier.blocks, kMapGeometry, 7));
  EXPECT_FALSE(decode_unlisted_summary(earlier.blocks, kMapGeometry, 8));
}

TEST(SegmentSummaryTest, RecordsThatOverlapOrLeaveTheSegmentAreRejected) {
  for (const StoreAddress address :
       {kMapGeometry.get_address(7, 96), kMapGeometry.get_address(8) - 4096 - 96}) {
    SegmentSummary summary = make_summary(1);
    summary.entries.push_back(make_record_entry(9, 20, address));
    EXPECT_FALSE(EncodedSummary(summary).decode_blocks()) << "address=" << address;
  }
}

TEST(LeafTest, OnlyTheLeafWithTheDirectorysKeyAndChecksumIsValid) {
  Leaf leaf{.first_key = 1024};
  leaf.set_page(511, {20, 5}, RecordLocation::make_location(8, 100));
  const DirectoryEntry entry{1024, 0, leaf.compute_checksum()};
  expect_detection_of_damage(std::as_writable_bytes(std::span(&leaf, 1)),
                             [&] { return leaf.matches_entry(entry); });
  EXPECT_FALSE(leaf.matches_entry({512, 0, entry.checksum}));
  leaf.set_page(0, {20, 5}, {});
  EXPECT_FALSE(leaf.matches_entry({1024, 0, leaf.compute_checksum()}));
}

JournalChanges make_journal_changes() {
  JournalChanges changes;
  changes.slots.put_entry({5, 6, 7});
  changes.segments.put_entry({9, SegmentState::kData, 1, 2, 3, 4});
  changes.segments.put_entry({8, SegmentState::kFree});
  changes.volumes.put_entry({kFirstMapVolumeId, VolumeState::kLive, 1000});
  changes.terms.put_entry({2, 16, {1}});
  changes.group.put_entry({{.term = 2, .lsn = 16}});
  changes.truncations.put_entry({0, 77});
  changes.pages = {make_record_entry(1, 20),
                   RecordEntry({kFirstMapVolumeId, 2}, {kDamagedLsn}, {})};
  return changes;
}

TEST(JournalRecordTest, AllArraysAreDecoded) {
  const JournalChanges changes = make_journal_changes();
  const JournalRecord encoded = encode_journal_record(changes, 12, 34);
  const JournalRecord record = decode_journal_record(encoded.buffer, encoded.blocks).value();
  EXPECT_EQ(record.sequence, 12U);
  EXPECT_EQ(record.previous_checksum, 34U);
  EXPECT_EQ(record.blocks.size(), changes.get_record_size_bytes());
  const auto expect_equal = [](auto actual, auto expected) {
    EXPECT_TRUE(std::ranges::equal(actual, expected));
  };
  expect_equal(record.slots, changes.slots.get_entries());
  expect_equal(record.segments, changes.segments.get_entries());
  expect_equal(record.volumes, changes.volumes.get_entries());
  expect_equal(record.terms, changes.terms.get_entries());
  expect_equal(record.group, changes.group.get_entries());
  expect_equal(record.truncations, changes.truncations.get_entries());
  expect_equal(record.pages, changes.pages);
  EXPECT_EQ(record.segments.front().segment, 8U);
}

TEST(JournalRecordTest, DamageToAnyByteIsDetected) {
  const JournalRecord record = encode_journal_record(make_journal_changes(), 12, 34);
  const auto size_bytes =
      std::as_bytes(record.pages).data() + record.pages.size_bytes() - record.blocks.data();
  expect_detection_of_damage(record.blocks.first(size_bytes), [&] {
    return decode_journal_record(record.buffer, record.blocks).has_value();
  });
  EXPECT_FALSE(decode_journal_record(record.buffer, record.blocks.first(4095)));
}

TEST(JournalRecordTest, RecordThatNoStartCouldReadIsNeverEncoded) {
  JournalChanges changes;
  changes.pages = {make_record_entry(1, 20), make_record_entry(1, 21)};
  EXPECT_DEATH(std::ignore = encode_journal_record(changes, 1, 0), "");
}

TEST(JournalRecordTest, SortKeepsTheNewestEntryOfEachVolumeIndexAndPage) {
  const RecordEntry other_index = make_record_entry(0, 16, 0, kFirstMapVolumeId + 1);
  const RecordEntry newest = make_record_entry(5, 30, 0, 2 * kFirstMapVolumeId);
  std::vector entries = {other_index, make_record_entry(5, 20), newest, make_record_entry(5, 25),
                         make_record_entry(4, 17)};
  sort_record_entries(entries);
  EXPECT_THAT(entries, ElementsAre(make_record_entry(4, 17), newest, other_index));
}

TEST(JournalRecordTest, RecordsContinueAnExtentUntilHalfOfItsSegmentIsFull) {
  StoreRoot root;
  EXPECT_FALSE(find_journal_space(root, kMapGeometry, 4096));
  const auto append_record = [&](StoreAddress address) {
    append_journal_record(root, kMapGeometry,
                          encode_journal_record({}, root.sequence + 1, root.journal_checksum),
                          address);
  };
  append_record(kMapGeometry.get_address(3));
  append_record(find_journal_space(root, kMapGeometry, 4096).value());
  append_record(kMapGeometry.get_address(2));
  EXPECT_THAT(std::vector(root.get_extents().begin(), root.get_extents().end()),
              ElementsAre(JournalExtent{3, 0, 8192}, JournalExtent{2, 0, 4096}));
  EXPECT_EQ(root.sequence, 3U);
  EXPECT_TRUE(find_journal_space(root, kMapGeometry, 8 * kMiB + 124 * kKiB));
  EXPECT_FALSE(find_journal_space(root, kMapGeometry, 8 * kMiB + 128 * kKiB));
}

TEST(RootRecordTest, RootIsDecodedOnlyIfIntactAndOfTheInstance) {
  StoreRoot root{.sequence = 9, .instance_id = {1}, .tail_lsn = 50, .retained_lsn = 40};
  root.extent_count = kMaxJournalExtentCount;
  root.extents.fill({1, 4096, 8192});
  std::vector<std::byte> block(4096);
  encode_root(root, block);
  EXPECT_EQ(decode_root(block, {1}).value(), root);
  EXPECT_FALSE(decode_root(block, {2}));
  expect_detection_of_damage(block, [&] { return decode_root(block, {1}).has_value(); });
  ++root.extent_count;
  encode_root(root, block);
  EXPECT_FALSE(decode_root(block, {1}));
}

Result<PartIndex> decode_references(std::span<const PartReference> references) {
  const StoreRoot root{.sequence = 10,
                       .index_reference_count = static_cast<std::uint32_t>(references.size()),
                       .index_checksum = compute_crc32c(std::as_bytes(references))};
  return PartIndex::decode_index(std::as_bytes(references), kMapGeometry, root);
}

TEST(PartIndexTest, PartCoversTheKeysUpToTheNextOne) {
  PartIndex index;
  const std::array references = {
      PartReference{PartReference::make_key(TableId::kDirectory, 0), 4},
      PartReference{PartReference::make_key(TableId::kDirectory, 1024), 3}};
  index.replace_references(references);
  EXPECT_EQ(decode_references(index.get_references()).value(), index);
  EXPECT_EQ(index.find_part(TableId::kDirectory, 1023), (Part{references[0], 1024}));
  EXPECT_EQ(index.find_part(TableId::kDirectory, 1024), (Part{references[1], kMapKeyEnd}));
  EXPECT_EQ(index.find_part(TableId::kGroup, 5).end_key, PartReference::kKeyEnd);
}

TEST(PartIndexTest, InconsistentIndexIsRejected) {
  const PartIndex index;
  const auto is_valid_after = [&](const auto& change) {
    std::vector references(index.get_references().begin(), index.get_references().end());
    change(references);
    return decode_references(references).has_value();
  };
  EXPECT_TRUE(is_valid_after([](auto& references) { references[5].entry_count = 512; }));
  EXPECT_FALSE(is_valid_after([](auto& references) { references[5].entry_count = 513; }));
  EXPECT_FALSE(is_valid_after([](auto& references) { references[2].entry_count = 13'108; }));
  EXPECT_FALSE(is_valid_after([](auto& references) { references.pop_back(); }));
  EXPECT_FALSE(is_valid_after([](auto& references) { references[1].table_and_first_key += 1; }));
  EXPECT_FALSE(is_valid_after([](auto& references) { references[0].covered_sequence = 10; }));
  EXPECT_FALSE(is_valid_after([](auto& references) { references[0].address = 9 * kMiB; }));
  EXPECT_FALSE(is_valid_after([](auto& references) { std::swap(references[0], references[1]); }));
}

TEST(PartIndexTest, PartWithEntriesOutsideItsKeysIsRejected) {
  const std::array entries = {SlotEntry{5}, SlotEntry{9}};
  const auto is_valid = [bytes = std::as_bytes(std::span(entries))](std::uint64_t first_key,
                                                                    std::uint64_t end_key) {
    const PartReference reference{PartReference::make_key(TableId::kSlots, first_key), 0, 0, 2,
                                  compute_crc32c(bytes)};
    return decode_part<SlotEntry>({reference, end_key}, bytes).has_value();
  };
  EXPECT_TRUE(is_valid(5, 10));
  EXPECT_FALSE(is_valid(6, 10));
  EXPECT_FALSE(is_valid(5, 9));
}

TEST(VolumeLeavesTest, SkipsDeletedVolumesAndReachesTheEndOfTheLargestOne) {
  const std::array volumes = {VolumeEntry{kFirstMapVolumeId + 1, VolumeState::kLive, 513},
                              VolumeEntry{kFirstMapVolumeId + 2, VolumeState::kFree, 513},
                              VolumeEntry{kFirstMapVolumeId + 3, VolumeState::kLive, UINT32_MAX}};
  EXPECT_EQ(count_volume_leaves(volumes), 2U + (1U << 23));
  EXPECT_EQ(skip_volume_leaves(volumes, 0, 0), make_map_key(1, 0));
  EXPECT_EQ(skip_volume_leaves(volumes, make_map_key(1, 512), 1), make_map_key(3, 0));
  EXPECT_EQ(skip_volume_leaves(volumes, 0, 1 + (1U << 23)), make_map_key(4, 0) - 512);
  EXPECT_EQ(skip_volume_leaves(volumes, 0, 2 + (1U << 23)), kMapKeyEnd);
}

}  // namespace
}  // namespace pagepool
