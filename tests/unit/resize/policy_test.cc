#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "resize/move_plan.h"
#include "resize/resize_request.h"
#include "resize/usage_aging.h"
#include "sizing/memory_budget.h"
#include "sizing/miss_ratio_curve.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class MissRatioCurveTest : public PoolFixture {
 protected:
  static constexpr std::uint32_t kExtentCount = 32;
  static constexpr std::uint32_t kReadsPerSecond = 40'000;

  // Runs `second_count` simulated seconds of Zipf reads, and compares the estimate with the last.
  void expect_accurate_estimate(std::uint32_t page_count, double exponent, int second_count) {
    std::discrete_distribution<std::uint32_t> distribution(
        page_count, 1, page_count, [&](double rank) { return std::pow(rank, -exponent); });
    double miss_count = 0;
    for (int second = 0; second < second_count; ++second) {
      miss_count = 0;
      for (std::uint32_t index = 0; index < kReadsPerSecond; ++index) {
        const std::uint32_t page_number = distribution(random_);
        miss_count += access_page(page_number) ? 0 : 1;
        curve_.add_sample(PageKeyHash()({kVolumeId, page_number}), /*is_write=*/false);
      }
      curve_.add_reads(kReadsPerSecond);
      curve_.decay_counts();
    }
    const std::vector<MissRatioPoint> points = curve_.get_points();
    const auto point =
        std::ranges::find(points, kExtentCount * kExtentBytes, &MissRatioPoint::pool_bytes);
    ASSERT_NE(point, points.end());
    EXPECT_NEAR(point->miss_ratio, miss_count / kReadsPerSecond, 0.03) << "exponent=" << exponent;
  }

  MissRatioCurve curve_{config_};
  std::mt19937 random_{1};
};

TEST_F(MissRatioCurveTest, FollowsTheRealPolicyThroughChangesOfTheWorkload) {
  create_pool(kExtentCount);
  curve_.select_sizes(kExtentCount);
  EXPECT_THAT(curve_.get_points(), testing::IsEmpty());
  expect_accurate_estimate(/*page_count=*/200'000, /*exponent=*/0.99, /*second_count=*/8);
  expect_accurate_estimate(/*page_count=*/40'000, /*exponent=*/0, /*second_count=*/8);
  expect_accurate_estimate(/*page_count=*/10'000, /*exponent=*/0.5, /*second_count=*/8);
}

using UsageAgingTest = PoolFixture;

TEST_F(UsageAgingTest, HalvesOnlyTheExcessAndOnlyInASaturatedPool) {
  create_pool(1);
  const auto get_count = [&](FrameIndex index) {
    return shared_.descriptors[index].get_usage_count();
  };
  shared_.descriptors[0].usage_count.store(kMaxClockTurnCount);
  shared_.descriptors[1].usage_count.store(kMaxUsageCount);
  UsageAging(shared_).run_step();
  EXPECT_EQ(get_count(1), kMaxUsageCount);
  for (FrameIndex index = 1; index < kExtentFrameCount / 2; ++index) {
    shared_.descriptors[index].usage_count.store(kMaxUsageCount);
  }
  UsageAging(shared_).run_step();
  EXPECT_EQ(get_count(0), kMaxClockTurnCount);
  EXPECT_EQ(get_count(1), 9);
}

TEST(MovePlanTest, PairsTheHottestRemovedPagesWithTheColdestRetainedFrames) {
  // Ten frames are colder than rank 3, and four pages are hotter.
  EXPECT_EQ(plan_moves({0, 50, 0, 20, 4}, {2, 8, 0, 0, 5}), (MovePlan{3, 6, 0}));
  // Five pages are hotter than rank 1, and only two frames are colder.
  EXPECT_EQ(plan_moves({0, 50, 5}, {2, 8}), (MovePlan{1, 0, 3}));
  EXPECT_EQ(plan_moves({0, 50}, {0, 10}), (MovePlan{1, 0, 0}));
}

TEST(MemoryBudgetTest, NamesTheLimitThatRefuses) {
  const auto get_error = [](PageBacking backing, const MemoryLimits& limits) {
    const Status status = check_pool_memory({.pool_backing = backing}, limits,
                                            /*extent_count=*/64, /*process_count=*/1500);
    return status ? "" : status.error().message;
  };
  using enum PageBacking;
  EXPECT_EQ(get_error(kTransparentHugePages, {5 * kGiB}), "");
  EXPECT_THAT(get_error(kTransparentHugePages, {4 * kGiB}), HasSubstr("host has 4 GiB"));
  EXPECT_THAT(get_error(kTransparentHugePages, {9 * kGiB, kGiB}), HasSubstr("cgroup has 1 GiB"));
  EXPECT_THAT(get_error(kTransparentHugePages, {.excluded_numa_nodes = {1, 3}}),
              HasSubstr("excludes NUMA node 1,3"));
  EXPECT_THAT(get_error(kSmallPages, {15 * kGiB}), HasSubstr("enable huge pages"));
  EXPECT_THAT(get_error(kHugetlb, {9 * kGiB, {}, 0, kGiB}), HasSubstr("nr_overcommit_hugepages"));
  EXPECT_THAT(get_error(kHugetlb, {kGiB, {}, 0, 4 * kGiB}), HasSubstr("host has 1 GiB"));
  EXPECT_EQ(get_error(kHugetlb, {kGiB, {}, 4 * kGiB, 4 * kGiB}), "");
}

TEST(RequestIdTest, RejectsTextThatWouldBeTruncatedOrBreakAReply) {
  const std::string longest(kMaxRequestIdLength, 'x');
  EXPECT_EQ(parse_request_id(longest)->get_text(), longest);
  for (const std::string& text :
       std::vector<std::string>{"", "a b", "a\r\n", "\xff", longest + 'x'}) {
    EXPECT_FALSE(parse_request_id(text)) << text;
  }
}

}  // namespace
}  // namespace pagepool
