#include "storage/volume_ids.h"

#include <gtest/gtest.h>

#include <set>

namespace pagepool {
namespace {

VolumeId create_volume(VolumeIds& ids) {
  const VolumeId id = ids.choose_id().value();
  ids.record_id(id, /*is_live=*/true);
  return id;
}

// Returns the ids of `live_count` volumes, and of `deleted_count` later ones that are deleted.
std::set<VolumeId> create_volumes(VolumeIds ids, int live_count, int deleted_count) {
  std::set<VolumeId> created_ids;
  for (int index = 0; index < live_count + deleted_count; ++index) {
    const VolumeId id = create_volume(ids);
    EXPECT_TRUE(created_ids.insert(id).second);
    if (index >= live_count) ids.record_id(id, /*is_live=*/false);
  }
  return created_ids;
}

VolumeIds add_marker(VolumeIds ids, std::uint64_t seed) {
  ids.record_id(ids.choose_marker_id(seed).value(), /*is_live=*/false);
  return ids;
}

TEST(VolumeIdsTest, MarkerSkipsTheIdsOfALostHistory) {
  VolumeIds ids;
  ids.record_id(create_volume(ids), /*is_live=*/false);
  const std::set<VolumeId> new_ids = create_volumes(add_marker(ids, 1), 100, 1000);
  for (const std::set<VolumeId>& lost_ids :
       {create_volumes(ids, 1000, 8000), create_volumes(ids, 60, 70'000),
        create_volumes(add_marker(ids, 2), 100, 1000)}) {
    for (const VolumeId id : new_ids) ASSERT_FALSE(lost_ids.contains(id)) << id;
  }
}

TEST(VolumeIdsTest, SkippedIndexesAreUsedLast) {
  VolumeIds ids;
  create_volume(ids);
  constexpr VolumeId kFirstId = 1U << kVolumeIndexBitCount;
  ids.record_id(2 * kFirstId - 3, /*is_live=*/false);
  EXPECT_FALSE(ids.choose_marker_id(1));
  EXPECT_EQ(get_volume_index(create_volume(ids)), kFirstId - 2);
  EXPECT_EQ(get_volume_index(create_volume(ids)), 1);
}

TEST(VolumeIdsTest, CopyUndoesAMarker) {
  VolumeIds ids;
  create_volume(ids);
  const VolumeId expected_id = ids.choose_id().value();
  const VolumeId marker_id = ids.choose_marker_id(1).value();
  ids.record_id(marker_id, /*is_live=*/false);
  EXPECT_EQ(ids.choose_id().value(), marker_id + 1);
  ids.record_id(get_volume_index(marker_id), /*is_live=*/false);
  EXPECT_EQ(ids.choose_id().value(), expected_id);
}

}  // namespace
}  // namespace pagepool
