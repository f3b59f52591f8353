#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "warm_up/refill_pacer.h"
#include "warm_up/refill_plan.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using PageNumbers = std::vector<std::uint32_t>;

std::vector<PageNumbers> list_ranges(RefillPlan plan) {
  std::vector<PageNumbers> ranges;
  for (auto pages = plan.take_next_range(); !pages.empty(); pages = plan.take_next_range()) {
    ranges.emplace_back();
    for (const HotPage& page : pages) ranges.back().push_back(page.key.page_number);
  }
  return ranges;
}

TEST(RefillPlanTest, ColdPagesJoinTheReadOfAHotNeighborInTheirVolume) {
  HotPageList list;
  list[9] = {{1, 100}};
  list[2] = {{1, 50}};
  list[0] = {{2, 104}, {1, 103}, {1, 95}, {1, 7}};
  EXPECT_THAT(
      list_ranges(RefillPlan(list, 100)),
      ElementsAre(PageNumbers{95, 100, 103}, PageNumbers{50}, PageNumbers{7}, PageNumbers{104}));
}

TEST(RefillPlanTest, RangeFitsOneRead) {
  HotPageList list;
  for (std::uint32_t number = 0; number < 20; number += 2) list[0].push_back({1, number});
  EXPECT_THAT(list_ranges(RefillPlan(list, 100)),
              ElementsAre(PageNumbers{0, 2, 4, 6, 8, 10, 12, 14}, PageNumbers{16, 18}));
}

TEST(RefillPlanTest, ColderPagesThanFitThePoolAreLeftOut) {
  HotPageList list;
  list[3] = {{1, 1}};
  list[1] = {{1, 3}, {1, 4}};
  list[0] = {{1, 2}};
  EXPECT_THAT(list_ranges(RefillPlan(list, 2)), ElementsAre(PageNumbers{1, 3, 4}));
}

// A disk that serves a quota in each 100 ms at once, and then nothing until the next.
struct ThrottledRun {
  ThrottledRun(double quota, double client_share) {
    RefillPacer pacer(TimePoint(), {});
    double used_cost = 0;
    for (int time_ms = 0; time_ms < kDurationMs; ++time_ms) {
      if (time_ms % 100 == 0) used_cost = std::max(used_cost - quota, 0.0);
      used_cost += quota * client_share / 100;
      const TimePoint now{std::chrono::milliseconds(time_ms)};
      while (used_cost < quota + 160 &&
             pacer.get_delay(now, {static_cast<std::uint32_t>(time_ms * quota * client_share /
                                                              1000)}) == Duration::zero()) {
        pacer.charge_cost(10);
        used_cost += 10;
        refill_share += 10 / (quota * kDurationMs / 100);
        pacer.record_latency(
            std::chrono::milliseconds(used_cost > quota ? 100 - time_ms % 100 : 0));
      }
      if (used_cost > quota) stalled_share += 1.0 / kDurationMs;
    }
  }

  static constexpr int kDurationMs = 60'000;
  double refill_share = 0;   // Of the disk's capacity.
  double stalled_share = 0;  // Of the time.
};

TEST(RefillPacerTest, RefillTakesMostOfTheIdleCapacityAndRarelyStallsClients) {
  for (const double quota : {1000, 3000, 20'000}) {
    const ThrottledRun run(quota, 0.25);
    EXPECT_GT(run.refill_share, 0.55) << "quota=" << quota;
    EXPECT_LT(run.stalled_share, 0.04) << "quota=" << quota;
  }
}

TEST(RefillPacerTest, WithoutClientsTheRefillSaturatesTheDisk) {
  EXPECT_GT(ThrottledRun(3000, 0).refill_share, 0.95);
}

}  // namespace
}  // namespace pagepool
