#include "checkpoint/spare_sizing.h"

#include <gtest/gtest.h>

#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

std::uint64_t compute_limit_bytes(std::uint64_t volume_bytes, DiskSpace space,
                                  std::optional<std::uint64_t> spare_bytes = std::nullopt) {
  InstanceConfig config;
  config.spare_bytes = spare_bytes;
  config.set_spare_segment_capacity(/*stored_count=*/0, space.total_bytes);
  return choose_spare_limit(config, volume_bytes, space) * config.spare_segment_bytes;
}

TEST(SpareSizingTest, DefaultFollowsTheVolumes) {
  const DiskSpace space{4 * kTiB, 8 * kTiB};
  EXPECT_EQ(compute_limit_bytes(7 * kMiB, space), 0U);
  EXPECT_EQ(compute_limit_bytes(12 * kGiB, space), 6 * kGiB);
  EXPECT_EQ(compute_limit_bytes(100 * kGiB, space), 32 * kGiB);
  EXPECT_EQ(compute_limit_bytes(2 * kTiB, space), 256 * kGiB);
}

TEST(SpareSizingTest, DefaultTakesHalfOfTheFreeSpaceAboveATenthOfTheFileSystem) {
  EXPECT_EQ(compute_limit_bytes(800 * kGiB, {100 * kGiB, 1000 * kGiB}), 0U);
  EXPECT_EQ(compute_limit_bytes(800 * kGiB, {110 * kGiB, 1000 * kGiB}) / kGiB, 4U);
  EXPECT_EQ(compute_limit_bytes(60 * kGiB, {40 * kGiB, 100 * kGiB}) / kGiB, 14U);
}

TEST(SpareSizingTest, InstancesOnOneFileSystemConvergeToEqualShares) {
  std::array<std::uint64_t, 4> held_sizes{};
  std::uint64_t free_bytes = 150 * kGiB;
  for (int round_index = 0; round_index < 10; ++round_index) {
    for (std::uint64_t& held_bytes : held_sizes) {
      free_bytes += held_bytes;
      held_bytes = compute_limit_bytes(200 * kGiB, {free_bytes, 1000 * kGiB});
      free_bytes -= held_bytes;
    }
  }
  for (const std::uint64_t held_bytes : held_sizes) EXPECT_GE(held_bytes, 9 * kGiB);
}

TEST(SpareSizingTest, ExplicitSizeLeavesAHundredthOfTheFileSystem) {
  const DiskSpace space{50 * kGiB, 1000 * kGiB};
  EXPECT_EQ(compute_limit_bytes(kGiB, space, 8 * kGiB), 8 * kGiB);
  EXPECT_EQ(compute_limit_bytes(kGiB, space, 80 * kGiB) / kGiB, 39U);
}

TEST(SpareSizingTest, SortBuffersFollowThePoolAndTheAvailableMemory) {
  const InstanceConfig config;
  EXPECT_EQ(choose_run_size(config, 256 * 1024, 200 * kGiB), 1024U);
  EXPECT_EQ(choose_run_size(config, 256 * 1024, 64 * kMiB), 8U);
  EXPECT_EQ(choose_run_size(config, 256 * 1024, 200 * kGiB, kGiB), 256U);
}

}  // namespace
}  // namespace pagepool
