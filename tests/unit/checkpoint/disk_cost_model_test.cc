#include "checkpoint/disk_cost_model.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace pagepool {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPageBytes = 8192;

class DiskCostModelTest : public testing::Test {
 protected:
  void write_for_one_second(std::uint64_t operation_count, std::uint64_t page_count,
                            std::uint64_t log_page_count = 0) {
    for (int index = 0; index < 10; ++index) {
      now_ += 100ms;
      model_.record_writes({operation_count / 10, page_count / 10 * kPageBytes, 100ms},
                           log_page_count / 10 * kPageBytes, /*delays_writers=*/true, now_);
    }
  }
  void measure_disk(std::uint64_t operations_per_second, std::uint64_t mib_per_second) {
    write_for_one_second(operations_per_second, operations_per_second);
    write_for_one_second(mib_per_second, 128 * mib_per_second);
  }
  [[nodiscard]] bool prefers_spill(double spare_share) const {
    return model_.estimate_spill_seconds(2 * spare_share) < model_.estimate_in_place_seconds(0.01);
  }

  DiskCostModel model_{kPageBytes, /*max_extent_page_count=*/128};
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(DiskCostModelTest, FastDiskSpillsOnlyWithMuchSpareSpace) {
  measure_disk(80'000, 4000);
  EXPECT_FALSE(prefers_spill(1.0 / 64));
  EXPECT_TRUE(prefers_spill(1.0 / 2));
}

TEST_F(DiskCostModelTest, DiskThatLimitsOnlyBytesNeverSpillsOrRewritesCleanPages) {
  write_for_one_second(100, 12'800, /*log_page_count=*/3200);
  write_for_one_second(3000, 3000, /*log_page_count=*/13'000);
  EXPECT_FALSE(prefers_spill(1.0 / 2));
  EXPECT_EQ(model_.choose_max_gap(0.25), 0);
}

TEST_F(DiskCostModelTest, DiskWithFewOperationsSpillsWithLittleSpareSpace) {
  measure_disk(500, 500);
  EXPECT_TRUE(prefers_spill(1.0 / 64));
  EXPECT_GE(model_.choose_max_gap(1.0 / 32), 24);
}

TEST_F(DiskCostModelTest, SlowdownSeenOnlyInLargeWritesDoesNotEndSpilling) {
  measure_disk(80'000, 4000);
  for (int second = 0; second < 10; ++second) write_for_one_second(4000, 512'000);
  for (int second = 0; second < 100; ++second) {
    write_for_one_second(500, 64'000);
    ASSERT_TRUE(prefers_spill(1.0 / 2));
  }
  EXPECT_FALSE(model_.has_measured_ratio());
}

TEST(EstimateDensityTest, FindsThatOfTheWrittenPartOfALargeVolume) {
  std::mt19937_64 random(1);
  std::set<SweepKey> keys;
  while (keys.size() < 1000) keys.insert(random() % 100'000);
  EXPECT_NEAR(estimate_density({keys.begin(), keys.end()}, 1 << 28), 0.01, 0.002);
}

}  // namespace
}  // namespace pagepool
