#include "pacing/delay_policy.h"

#include <gtest/gtest.h>

#include "pacing/delay_budget.h"

namespace pagepool {
namespace {

constexpr double kIntervalSeconds = 0.025;

// Runs the policy against a model of a host with 8 CPUs, on which each job uses its whole limit.
class DelayPolicyTest : public testing::Test {
 protected:
  void run_host(double seconds, bool has_jobs) {
    for (int index = 0; index < seconds / kIntervalSeconds; ++index) {
      const double cpus = has_jobs ? std::min(limits_.cpu, 8.0) : 0;
      const double depth = has_jobs ? limits_.disk : 0;
      LoadSample sample{
          .seconds = kIntervalSeconds,
          .cpu_count = 8,
          .idle_cpu_seconds = std::max(idle_cpu_count_ - cpus, 0.0) * kIntervalSeconds,
          .cpu_stall_seconds = (0.18 + stall_share_per_cpu_ * cpus) * kIntervalSeconds,
          .disk_operation_count = request_count_,
          .disk_seconds = request_count_ * 1e-3 * (1 + depth / 40),
          .is_disk_congested = is_disk_congested_,
          .cpu_use = {has_jobs, cpus * kIntervalSeconds},
          .disk_use = {has_jobs, depth * kIntervalSeconds}};
      const double slow_share = slow_share_ + slow_share_per_cpu_ * cpus;
      sample.request_counts[3] = request_count_ * (1 - slow_share);
      sample.request_counts[slow_bucket_index_] = request_count_ * slow_share;
      limits_ = policy_.update_limits(sample);
    }
  }

  void run_jobs_after_baseline() {
    run_host(60, /*has_jobs=*/false);
    run_host(4, /*has_jobs=*/true);
  }

  DelayPolicy policy_;
  ConcurrencyLimits limits_{};
  double request_count_ = 1000;
  double idle_cpu_count_ = 3.6;
  double slow_share_ = 0.01;
  double slow_share_per_cpu_ = 0;
  std::size_t slow_bucket_index_ = 12;
  double stall_share_per_cpu_ = 0;
  bool is_disk_congested_ = false;
};

TEST_F(DelayPolicyTest, IdleHostRunsAtFullSpeedFromTheStart) {
  request_count_ = 0;
  idle_cpu_count_ = 8;
  run_host(kIntervalSeconds, /*has_jobs=*/false);
  EXPECT_NEAR(limits_.cpu, 8, 0.01);
  run_host(1, /*has_jobs=*/true);
  EXPECT_GT(limits_.cpu, 8 / 1.25);
  EXPECT_EQ(limits_.disk, 0);
}

TEST_F(DelayPolicyTest, RunningJobYieldsOnceOtherProgramsSaturateTheHost) {
  request_count_ = 0;
  run_jobs_after_baseline();
  idle_cpu_count_ = 0;
  run_host(0.6, /*has_jobs=*/true);
  EXPECT_EQ(limits_.cpu, kMinConcurrency);
}

TEST_F(DelayPolicyTest, LimitsSettleWhereTheDelayIsAQuarterAboveItsBaseline) {
  slow_share_per_cpu_ = 0.005;
  run_jobs_after_baseline();
  EXPECT_NEAR(limits_.cpu, 0.5, 0.06);
  EXPECT_NEAR(limits_.disk, 10, 1);
}

TEST_F(DelayPolicyTest, WaitsForACpuLimitTheWorkAlthoughNoRequestShowsThem) {
  stall_share_per_cpu_ = 0.1;
  run_jobs_after_baseline();
  EXPECT_NEAR(limits_.cpu, 0.4, 0.05);
}

TEST_F(DelayPolicyTest, WorkThatDelaysRequestsByMicrosecondsIsLimitedByTheIdleTimeAndToOneCpu) {
  slow_share_per_cpu_ = 0.1;
  slow_bucket_index_ = 5;
  run_jobs_after_baseline();
  EXPECT_NEAR(limits_.cpu, 0.65, 0.01);
  idle_cpu_count_ = 7;
  run_host(2, /*has_jobs=*/true);
  EXPECT_EQ(limits_.cpu, 1);
}

TEST_F(DelayPolicyTest, DelayThatTheWorkDoesNotCauseLeavesItHalfOfItsMaximum) {
  run_host(60, /*has_jobs=*/false);
  slow_share_ *= 3;
  run_host(4, /*has_jobs=*/true);
  EXPECT_NEAR(limits_.cpu, 0.32, 0.01);
}

TEST_F(DelayPolicyTest, SaturatedResourcesLeaveTheMinimumUntilTheyRecover) {
  idle_cpu_count_ = 0;
  is_disk_congested_ = true;
  run_jobs_after_baseline();
  EXPECT_EQ(limits_.cpu, kMinConcurrency);
  EXPECT_EQ(limits_.disk, kMinConcurrency);

  idle_cpu_count_ = 3.6;
  is_disk_congested_ = false;
  run_host(4, /*has_jobs=*/true);
  EXPECT_GT(limits_.cpu, 0.55);
  EXPECT_GT(limits_.disk, 3);
}

}  // namespace
}  // namespace pagepool
