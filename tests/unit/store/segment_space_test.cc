#include <gmock/gmock.h>

#include "platform/aligned_buffer.h"
#include "storage/map/root_record.h"
#include "storage/root_file.h"
#include "store/segment_allocator.h"
#include "store/space_policy.h"
#include "store/victim_choice.h"
#include "support/temporary_directory.h"

namespace pagepool {
namespace {

using testing::ElementsAre;

constexpr StoreGeometry kTwoSegmentFiles{4096, 32, /*file_segment_count=*/2};

class SegmentSpaceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_directory(paths_.get_volume_directory()));
    ASSERT_TRUE(files_.allocate_segments({0, kSegmentCount}));
    for (SegmentNumber segment = 0; segment < kSegmentCount; ++segment)
      allocator_.apply_entries(std::array{SegmentEntry{segment, SegmentState::kFree}});
    allocator_.set_shares({.metadata_count = 4});
  }

  int allocate_all_segments(SpaceUser user) {
    int count = 0;
    while (allocator_.allocate_segment(user)) ++count;
    return count;
  }

  static constexpr SegmentNumber kSegmentCount = 13;
  TemporaryDirectory directory_;
  DataPaths paths_{directory_.get_path(), directory_.get_path()};
  SegmentFiles files_{paths_, kTwoSegmentFiles};
  SegmentAllocator allocator_{files_};
};

TEST_F(SegmentSpaceTest, EachUserLeavesItsFloor) {
  EXPECT_EQ(allocate_all_segments(SpaceUser::kPages), 4);
  EXPECT_EQ(allocate_all_segments(SpaceUser::kControl), 2);
  EXPECT_EQ(allocate_all_segments(SpaceUser::kCleaner), 3);
  EXPECT_EQ(allocate_all_segments(SpaceUser::kMap), 4);
}

TEST_F(SegmentSpaceTest, SegmentWithAWriteInFlightIsNotAllocated) {
  Result<File> writer = files_.open_for_writes({5});
  ASSERT_TRUE(writer);
  EXPECT_EQ(allocate_all_segments(SpaceUser::kMap), kSegmentCount - 1);
  allocator_.check_locked_segments();
  EXPECT_EQ(allocator_.allocate_segment(SpaceUser::kMap), std::nullopt);
  *writer = File();
  allocator_.check_locked_segments();
  EXPECT_EQ(allocator_.allocate_segment(SpaceUser::kMap), 5);
}

TEST_F(SegmentSpaceTest, PunchSpansFilesAndKeepsItsNeighbours) {
  const AlignedBuffer block(kBlockSizeBytes);
  std::ranges::fill(block.get_bytes(), std::byte{7});
  for (SegmentNumber segment = 0; segment < 6; ++segment)
    ASSERT_TRUE(files_.write_and_verify({segment}, 0, block.get_bytes()));
  ASSERT_TRUE(files_.punch_segments({1, 5}));
  std::vector<int> first_bytes;
  for (SegmentNumber segment = 0; segment < 6; ++segment) {
    const auto file = files_.open_for_reads({segment});
    ASSERT_TRUE((*file)->read_at(files_.get_offset_bytes({segment}), block.get_bytes()));
    first_bytes.push_back(static_cast<int>(block.get_bytes()[0]));
  }
  EXPECT_THAT(first_bytes, ElementsAre(7, 0, 0, 0, 0, 7));
}

TEST_F(SegmentSpaceTest, LateRootDoesNotReplaceANewerOne) {
  const std::string path = paths_.get_manifest_path();
  ASSERT_TRUE(File::open_path(path, O_RDWR | O_CREAT)
                  ->set_size(get_root_pair_offset_bytes(kRootPairCount)));
  const auto make_root = [](std::uint64_t sequence) {
    return StoreRoot{.sequence = sequence,
                     .tail_lsn = kFirstLsn,
                     .retained_lsn = kFirstLsn,
                     .index_reference_count = 6,
                     .segment_count = 1};
  };
  const auto stuck_pair = RootPair::try_lock(path);
  ASSERT_TRUE(verify_root(path, make_root(3)));
  const AlignedBuffer block(kBlockSizeBytes);
  encode_root(make_root(2), block.get_bytes());
  for (const std::uint64_t offset_bytes : {std::size_t{0}, kBlockSizeBytes}) {
    ASSERT_TRUE((*stuck_pair)
                    ->file.write_at(get_root_pair_offset_bytes((*stuck_pair)->index) + offset_bytes,
                                    block.get_bytes()));
  }
  EXPECT_EQ(read_root(path, {}).value(), make_root(3));
}

TEST(StoreSharesTest, EveryStoreLeavesWritersAHeadroom) {
  for (const std::uint32_t page_size_bytes : {4096, 8192, 32768}) {
    for (const std::uint32_t page_count : {0U, 1U, 100'000U, 250'000'000U}) {
      const StoreGeometry geometry = StoreGeometry::make_default(page_size_bytes);
      StoreContents contents;
      contents.add_volume(page_count);
      const StoreShares shares = compute_store_shares(
          {geometry, kMinLogSlotCount * geometry.slot_block_count, /*has_log_file=*/true, 0},
          contents);
      EXPECT_LE(SpacePolicy::make_policy(shares, 6).target_headroom,
                shares.spare_count - get_space_floor(SpaceUser::kPages, shares.metadata_count));
    }
  }
}

TEST(VictimChoiceTest, RanksByGarbageAndAge) {
  const std::uint32_t capacity_bytes = get_segment_capacity_bytes(kTwoSegmentFiles);
  const auto make_data = [&](SegmentNumber segment, std::uint32_t live_percent, Lsn age) {
    return SegmentEntry{segment, SegmentState::kData, 0, capacity_bytes / 100 * live_percent, 0,
                        age};
  };
  const std::array segments = {make_data(0, 50, 990), make_data(1, 70, 10),
                               make_data(2, 0, 1000), make_data(3, 99, 0),
                               make_data(4, 10, 500), SegmentEntry{5, SegmentState::kSlot}};
  EXPECT_THAT(rank_victims(kTwoSegmentFiles, segments, 1000, 9, [](SegmentNumber) { return true; }),
              ElementsAre(2, 4, 1, 0));
  EXPECT_THAT(rank_victims(kTwoSegmentFiles, segments, 1000, 2,
                           [](SegmentNumber segment) { return segment != 4; }),
              ElementsAre(2, 1));
}

TEST(VictimChoiceTest, ClosesAnOutputEarlyOnlyIfThatGainsASegment) {
  const auto choose = [](std::vector<std::uint64_t> live_bytes) {
    return choose_copied_bytes(live_bytes, /*output_bytes=*/100, /*max_output_count=*/2);
  };
  EXPECT_EQ(choose({0, 30}), 0);
  EXPECT_EQ(choose({30, 30}), 60);
  EXPECT_EQ(choose({60, 60}), 100);
  EXPECT_EQ(choose({60, 60, 60}), 180);
  EXPECT_EQ(choose({90, 90, 90}), 200);
}

}  // namespace
}  // namespace pagepool
