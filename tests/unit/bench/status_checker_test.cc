#include "bench/status_checker.h"

#include <gtest/gtest.h>

namespace pagepool::bench {
namespace {

const PoolStatus kBefore{"id", 5, 2 * kGiB};
const PoolStatus kApplied{"id", 6, kGiB};

TEST(StatusCheckerTest, ReportsAnOlderGenerationASecondSizeAndAnotherInstance) {
  EXPECT_FALSE(check_status_order(kBefore, kBefore));
  EXPECT_FALSE(check_status_order(kBefore, kApplied));
  EXPECT_TRUE(check_status_order(kApplied, kBefore));
  EXPECT_TRUE(check_status_order(kBefore, {"id", 5, kGiB}));
  EXPECT_TRUE(check_status_order(kBefore, {"other", 5, 2 * kGiB}));
}

TEST(StatusCheckerTest, EffectMustMatchTheOutcome) {
  EXPECT_FALSE(check_resize_effect(kBefore, kApplied, kGiB + kMiB, "committed"));
  EXPECT_FALSE(check_resize_effect(kBefore, kBefore, 2 * kGiB, "committed"));
  EXPECT_TRUE(check_resize_effect(kBefore, kBefore, kGiB, "committed"));
  EXPECT_FALSE(check_resize_effect(kBefore, kBefore, kGiB, "refused"));
  EXPECT_TRUE(check_resize_effect(kBefore, kApplied, kGiB, "refused"));
  EXPECT_FALSE(check_resize_effect(kBefore, kBefore, kGiB, "unknown"));
  EXPECT_FALSE(check_resize_effect(kBefore, kApplied, kGiB, "unknown"));
}

TEST(StatusCheckerTest, NoOutcomePermitsAPartialShrinkOrASkippedGeneration) {
  for (const char* outcome : {"committed", "refused", "rolled_back", "unknown"}) {
    EXPECT_TRUE(check_resize_effect(kBefore, {"id", 6, 1536 * kMiB}, kGiB, outcome)) << outcome;
    EXPECT_TRUE(check_resize_effect(kBefore, {"id", 7, kGiB}, kGiB, outcome)) << outcome;
  }
}

TEST(StatusCheckerTest, ReportsAProcessOnTheOldGeneration) {
  const std::vector<ServerProcess> processes{{10, "worker", 6}, {11, "attached", 5}};
  EXPECT_FALSE(check_process_generations(std::span(processes).first(1), 6));
  EXPECT_TRUE(check_process_generations(processes, 6));
}

}  // namespace
}  // namespace pagepool::bench
