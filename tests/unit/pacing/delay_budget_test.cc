#include "pacing/delay_budget.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

using namespace std::chrono_literals;

class DelayBudgetTest : public testing::Test {
 protected:
  void set_limit(PacedResource resource, double limit) {
    state_.get_budget(resource).concurrency_limit.store(limit);
  }

  PacingState state_{};
  DelayBudget budget_{state_, WorkKind::kDrain, /*max_concurrency=*/8};
};

TEST_F(DelayBudgetTest, ConcurrencyFollowsTheLimitOfItsResourceWithinItsBounds) {
  EXPECT_EQ(budget_.get_concurrency(), 8);
  set_limit(PacedResource::kDisk, 1);
  EXPECT_EQ(budget_.get_concurrency(), 8);
  EXPECT_EQ(DelayBudget(state_, WorkKind::kSweep, 8).get_concurrency(), 1);
  set_limit(PacedResource::kCpu, 2.5);
  EXPECT_EQ(budget_.get_depth(), 3);
  set_limit(PacedResource::kCpu, 100);
  EXPECT_EQ(budget_.get_concurrency(), 8);
  set_limit(PacedResource::kCpu, 1e-9);
  EXPECT_EQ(budget_.get_concurrency(), kMinConcurrency);
  EXPECT_EQ(budget_.get_depth(), 1);
}

TEST_F(DelayBudgetTest, UrgencyOverridesTheLimitUntilItEnds) {
  set_limit(PacedResource::kCpu, 1);
  budget_.set_urgency(0.5);
  EXPECT_EQ(budget_.get_concurrency(), 4);
  budget_.set_urgency(0);
  EXPECT_EQ(budget_.get_concurrency(), 1);
}

TEST_F(DelayBudgetTest, MemoryPressureHurriesAShrinkButNotAGrow) {
  set_limit(PacedResource::kCpu, 1);
  state_.has_memory_pressure.store(true);
  EXPECT_EQ(budget_.get_concurrency(), 8);
  EXPECT_EQ(DelayBudget(state_, WorkKind::kRelease, 8).get_concurrency(), 8);
  EXPECT_EQ(DelayBudget(state_, WorkKind::kPopulation, 8).get_concurrency(), 1);
}

TEST_F(DelayBudgetTest, DeadlineRaisesTheConcurrencyOnlyAsFarAsNeeded) {
  set_limit(PacedResource::kCpu, 1);
  budget_.charge_time(1000s);
  budget_.report_progress(0.25, TimePoint::max());
  EXPECT_EQ(budget_.get_concurrency(), 1);
  budget_.report_progress(0.25, get_time() + 2000s);
  EXPECT_NEAR(budget_.get_concurrency(), 3, 0.1);
  budget_.report_progress(0, get_time() - 1s);
  EXPECT_EQ(budget_.get_concurrency(), 8);
}

TEST_F(DelayBudgetTest, SlicesDoNotExceedTheDutyCycle) {
  set_limit(PacedResource::kCpu, 0.25);
  const TimePoint start_time = get_time();
  DelayBudget budget(state_, WorkKind::kDrain, /*max_concurrency=*/1);
  EXPECT_EQ(budget.acquire_slice(), 0s);
  budget.charge_time(10ms);
  for (Duration wait_time = 1ns; wait_time > 0s; wait_time = budget.acquire_slice()) {
    sleep_for(wait_time);
  }
  EXPECT_GE(get_time() - start_time, 40ms);
}

TEST_F(DelayBudgetTest, ThreadSleepsForTheRestOfItsDutyCycle) {
  set_limit(PacedResource::kCpu, 1.25);
  const TimePoint start_time = get_time();
  budget_.wait_for_slice(/*thread_index=*/1, 10ms, [] { return false; });
  EXPECT_GE(get_time() - start_time, 29ms);
}

TEST_F(DelayBudgetTest, ThreadBeyondTheDepthWaitsUntilTheLimitRises) {
  set_limit(PacedResource::kCpu, 2);
  int poll_count = 0;
  budget_.wait_for_slice(/*thread_index=*/2, 0s, [&] {
    if (++poll_count == 3) set_limit(PacedResource::kCpu, 3);
    return false;
  });
  EXPECT_EQ(poll_count, 3);
}

}  // namespace
}  // namespace pagepool
