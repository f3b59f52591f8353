#include "pool/volume_table.h"

#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using VolumeTableTest = PoolFixture;

TEST_F(VolumeTableTest, FindsRenamedVolumesWithoutAScan) {
  constexpr std::uint32_t kVolumeCount = 500;
  config_.volume_capacity = 1024;
  create_pool(/*extent_count=*/1);
  VolumeTable volumes(shared_);
  for (int round = 0; round < 20; ++round) {
    for (std::uint32_t index = 0; index < kVolumeCount; ++index) {
      volumes.publish_volume({kVolumeId + index, 1, fmt::format("{}-{}", round, index)});
    }
  }
  shared_.header->used_volume_count.store(0);  // A scan would now find nothing.
  for (std::uint32_t index = 0; index < kVolumeCount; ++index) {
    ASSERT_EQ(volumes.find_volume(fmt::format("19-{}", index)),
              VolumeStatus({kVolumeId + index, 1}));
    ASSERT_EQ(volumes.find_volume(fmt::format("18-{}", index)), std::nullopt);
  }
}

TEST_F(VolumeTableTest, FindsAVolumeWithoutAHint) {
  create_pool(/*extent_count=*/1);
  VolumeTable(shared_).publish_volume({kVolumeId, 1, "main"});
  for (Atomic<std::uint32_t>& hint : shared_.volume_name_buckets.front()) hint.store(0);
  EXPECT_EQ(VolumeTable(shared_).find_volume("main"), VolumeStatus({kVolumeId, 1}));
}

}  // namespace
}  // namespace pagepool
