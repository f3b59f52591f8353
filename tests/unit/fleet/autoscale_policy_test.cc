#include "fleet/autoscale_policy.h"

#include <gmock/gmock.h>

#include <random>

namespace pagepool {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Optional;

constexpr Duration kPollInterval = 5s;

// Hosts with uniform accesses to a working set, whose resizes commit at once.
class AutoscalePolicyTest : public ::testing::Test {
 protected:
  void add_host(std::uint64_t pool_bytes, std::uint64_t working_set_bytes) {
    hosts_.push_back({.instance_id = "a",
                      .generation = 1,
                      .durable_lsn = 100,
                      .page_size_bytes = 8 * kKiB,
                      .pool_bytes = pool_bytes,
                      .min_pool_bytes = 64 * kMiB,
                      .max_pool_bytes = kTiB,
                      .available_memory_bytes = kTiB});
    set_working_set(hosts_.size() - 1, working_set_bytes);
    policy_ = AutoscalePolicy(settings_, hosts_.size());
  }

  void set_working_set(std::size_t host_index, std::uint64_t size_bytes) {
    hosts_[host_index].miss_ratio_curve = {{size_bytes, 0.0}};
  }

  AutoscaleDecision poll_host(AutoscalePolicy& policy, std::size_t host_index) {
    hosts_[host_index].hit_count += reads_per_poll_;
    EXPECT_EQ(policy.record_status(host_index, hosts_[host_index], now_), std::nullopt);
    return policy.decide_size(host_index, now_);
  }

  void scale_host(AutoscalePolicy& policy, std::size_t host_index) {
    HostStatus& host = hosts_[host_index];
    decision_ = poll_host(policy, host_index);
    if (!decision_.is_request) return;
    host.requested_pool_bytes = 0;
    host.available_memory_bytes += host.pool_bytes - decision_.target_bytes;
    host.pool_bytes = decision_.target_bytes;
    ++host.generation;
    ++resize_count_;
    policy.record_commit(host_index, now_);
  }

  void run_policy(Duration duration, std::size_t first_reachable_index = 0) {
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += kPollInterval) {
      for (std::size_t index = 0; index < hosts_.size(); ++index) {
        index < first_reachable_index ? policy_.record_unreachable(index)
                                      : scale_host(policy_, index);
      }
    }
  }

  void shrink_host_automatically(std::size_t host_index, std::uint64_t pool_bytes) {
    HostStatus& host = hosts_[host_index];
    host.requested_pool_bytes = std::exchange(host.pool_bytes, pool_bytes);
    ++host.generation;
  }

  std::uint64_t get_total_bytes() const {
    std::uint64_t total_bytes = 0;
    for (const HostStatus& host : hosts_) total_bytes += host.pool_bytes;
    return total_bytes;
  }

  AutoscaleSettings settings_{.target_miss_ratio = 0.5};
  AutoscalePolicy policy_{settings_, 0};
  std::vector<HostStatus> hosts_;
  AutoscalePolicy::TimePoint now_;
  AutoscaleDecision decision_;
  std::uint64_t reads_per_poll_ = 1'250'000;
  int resize_count_ = 0;
  std::mt19937_64 random_{1};
};

TEST_F(AutoscalePolicyTest, BudgetCountsTheSizeToWhichAHostGrowsBack) {
  settings_.budget_bytes = 16 * kGiB;
  add_host(8 * kGiB, 100 * kGiB);
  add_host(8 * kGiB, 100 * kGiB);
  run_policy(1min);
  shrink_host_automatically(0, 2 * kGiB);
  hosts_[0].available_memory_bytes = kGiB;
  run_policy(1h);
  EXPECT_EQ(resize_count_, 0);
  EXPECT_EQ(poll_host(policy_, 0).reason_code, "growing_back");
  run_policy(1h, /*first_reachable_index=*/1);
  EXPECT_EQ(resize_count_, 0);
}

TEST_F(AutoscalePolicyTest, ExceededBudgetLowersTheSizeToWhichAHostGrowsBack) {
  settings_.budget_bytes = 4 * kGiB;
  add_host(8 * kGiB, 100 * kGiB);
  shrink_host_automatically(0, 2 * kGiB);
  run_policy(1h);
  EXPECT_EQ(hosts_[0].get_requested_bytes(), 4 * kGiB);
}

TEST_F(AutoscalePolicyTest, LeavesTheGrowBackToTheHost) {
  add_host(8 * kGiB, 100 * kGiB);
  shrink_host_automatically(0, 2 * kGiB);
  run_policy(1h);
  EXPECT_EQ(resize_count_, 0);
}

TEST_F(AutoscalePolicyTest, LowDemandReplacesTheSizeToWhichAHostGrowsBack) {
  add_host(8 * kGiB, 8 * kGiB);
  shrink_host_automatically(0, 2 * kGiB);
  hosts_[0].available_memory_bytes = kGiB;
  run_policy(1h);
  EXPECT_EQ(resize_count_, 1);
  EXPECT_EQ(hosts_[0].get_requested_bytes(), 2 * kGiB);
}

TEST_F(AutoscalePolicyTest, GrowLeavesMoreThanTheReserveOfTheServer) {
  add_host(2 * kGiB, 100 * kGiB);
  hosts_[0].available_memory_bytes = 12 * kGiB;
  hosts_[0].memory_reserve_bytes = 8 * kGiB;
  run_policy(1h);
  EXPECT_GT(hosts_[0].pool_bytes, 2 * kGiB);
  EXPECT_GE(hosts_[0].available_memory_bytes, 9 * kGiB);
}

TEST_F(AutoscalePolicyTest, GrowsAtOnceToTheDemandPlusHeadroomAndExplainsIt) {
  add_host(2 * kGiB, 20 * kGiB);
  run_policy(kPollInterval);
  EXPECT_EQ(hosts_[0].pool_bytes, 11 * kGiB);
  EXPECT_EQ(decision_.reason_code, "above_target");
  EXPECT_THAT(decision_.explanation, HasSubstr("90.00% at 2 GiB and 45.00% at 11 GiB"));
  run_policy(1h);
  EXPECT_EQ(decision_.reason_code, "steady");
  EXPECT_EQ(resize_count_, 1);
}

TEST_F(AutoscalePolicyTest, StandbyFollowsItsPrimaryAndKeepsItsSizeWithoutOne) {
  add_host(2 * kGiB, 20 * kGiB);
  add_host(2 * kGiB, kGiB);
  hosts_[0].group = hosts_[1].group = "orders";
  hosts_[0].role = "primary";
  hosts_[1].role = "standby";
  run_policy(kPollInterval);
  run_policy(1h, /*first_reachable_index=*/1);
  EXPECT_EQ(hosts_[1].pool_bytes, 11 * kGiB);
}

TEST_F(AutoscalePolicyTest, ShrinksOnlyAfterObservingLowDemandForTheWholeDelay) {
  add_host(40 * kGiB, 20 * kGiB);
  run_policy(settings_.shrink_delay);
  EXPECT_EQ(decision_.reason_code, "shrink_delay");
  run_policy(1h, /*first_reachable_index=*/1);
  run_policy(settings_.shrink_delay);
  EXPECT_EQ(resize_count_, 0);
  run_policy(2 * kPollInterval);
  EXPECT_EQ(hosts_[0].pool_bytes, 11 * kGiB);
}

TEST_F(AutoscalePolicyTest, HeldHostKeepsItsPartOfTheBudgetUntilItIsRemoved) {
  settings_.budget_bytes = 12 * kGiB;
  add_host(2 * kGiB, 20 * kGiB);
  add_host(8 * kGiB, kGiB);
  policy_.set_held(1, true);
  run_policy(1h);
  EXPECT_EQ(decision_.reason_code, "held");
  EXPECT_EQ(hosts_[0].pool_bytes, 4 * kGiB);
  EXPECT_EQ(hosts_[1].pool_bytes, 8 * kGiB);
  policy_.remove_host(1);
  hosts_.pop_back();
  run_policy(kPollInterval);
  EXPECT_EQ(hosts_[0].pool_bytes, 11 * kGiB);
}

TEST_F(AutoscalePolicyTest, NoiseAndPeriodicDemandCauseNoOscillation) {
  add_host(11 * kGiB, 20 * kGiB);
  for (int period = 0; period < 200; ++period) {
    set_working_set(0, 19 * kGiB + random_() % (2 * kGiB));
    run_policy(10min);
    set_working_set(0, kGiB);
    run_policy(4min);
  }
  EXPECT_EQ(resize_count_, 0);
}

TEST_F(AutoscalePolicyTest, SmallPoolWithDemandAtAnExtentBoundaryGrowsOnce) {
  add_host(512 * kMiB, kGiB);
  for (int period = 0; period < 20; ++period) {
    set_working_set(0, period % 2 == 0 ? 1030 * kMiB : 1010 * kMiB);
    run_policy(10min);
  }
  EXPECT_EQ(resize_count_, 1);
}

TEST_F(AutoscalePolicyTest, StaysWithinItsOwnLimitsAndThoseOfTheHost) {
  settings_.min_pool_bytes = 2 * kGiB - 1;
  settings_.max_pool_bytes = 8 * kGiB + 1;
  add_host(kGiB, 100 * kMiB);
  add_host(20 * kGiB, 100 * kGiB);
  add_host(kGiB, 20 * kGiB);
  hosts_[2].max_pool_bytes = 4 * kGiB;
  run_policy(kPollInterval);
  EXPECT_EQ(hosts_[0].pool_bytes, 2 * kGiB);
  EXPECT_EQ(hosts_[1].pool_bytes, 8 * kGiB);
  EXPECT_EQ(hosts_[2].pool_bytes, 4 * kGiB);
}

TEST_F(AutoscalePolicyTest, DoesNotGrowPastTheKneeWhenTheTargetIsUnattainable) {
  add_host(kGiB, 0);
  hosts_[0].miss_ratio_curve = {{4 * kGiB, 0.6}, {400 * kGiB, 0.6}};
  run_policy(1h);
  EXPECT_GT(hosts_[0].pool_bytes, 3 * kGiB);
  EXPECT_LT(hosts_[0].pool_bytes, 5 * kGiB);
}

TEST_F(AutoscalePolicyTest, HoldsWithoutACurveAndShrinksWhenIdle) {
  add_host(4 * kGiB, 0);
  hosts_[0].miss_ratio_curve.clear();
  run_policy(1h);
  EXPECT_EQ(resize_count_, 0);
  reads_per_poll_ = 0;
  run_policy(1h);
  EXPECT_EQ(hosts_[0].pool_bytes, 64 * kMiB);
}

TEST_F(AutoscalePolicyTest, LowReadRateLimitsTheDemandOfAnOutdatedOrMissingCurve) {
  add_host(64 * kGiB, 400 * kGiB);
  add_host(400 * kGiB, 0);
  hosts_[1].miss_ratio_curve.clear();
  run_policy(1h);
  EXPECT_EQ(get_total_bytes(), (220 + 400) * kGiB);
  reads_per_poll_ = 5000;  // 16 GiB in 35 minutes.
  run_policy(settings_.shrink_delay + 2 * kPollInterval);
  for (const HostStatus& host : hosts_) EXPECT_EQ(host.pool_bytes / kGiB, 17);
  reads_per_poll_ = 10;
  run_policy(settings_.shrink_delay + 2 * kPollInterval);
  EXPECT_EQ(get_total_bytes(), 2 * 64 * kMiB);
  EXPECT_THAT(decision_.explanation, HasSubstr("2.0 reads per second"));
}

TEST_F(AutoscalePolicyTest, GrowLeavesEnoughMemoryNotToCauseAShrink) {
  add_host(kGiB, 100 * kGiB);
  hosts_[0].available_memory_bytes = 9 * kGiB;
  run_policy(2h);
  EXPECT_GT(hosts_[0].pool_bytes, 8 * kGiB);
  EXPECT_GE(hosts_[0].available_memory_bytes, 2 * settings_.memory_reserve_bytes);
  EXPECT_EQ(decision_.reason_code, "host_memory");
}

TEST_F(AutoscalePolicyTest, ShrinksUnderPressureAndGrowsOnlyAfterTheHold) {
  add_host(8 * kGiB, 20 * kGiB);
  hosts_[0].memory_pressure_percent = 25;
  run_policy(settings_.cooldown);
  EXPECT_EQ(hosts_[0].pool_bytes, 6 * kGiB);
  hosts_[0].memory_pressure_percent = 0;
  run_policy(settings_.pressure_hold - 1min);
  EXPECT_EQ(decision_.reason_code, "pressure_hold");
  run_policy(2min);
  EXPECT_EQ(hosts_[0].pool_bytes, 11 * kGiB);
}

TEST_F(AutoscalePolicyTest, ShrinksByAtLeastTheMissingReserve) {
  settings_.memory_reserve_bytes = 6 * kGiB;
  add_host(8 * kGiB, 20 * kGiB);
  hosts_[0].available_memory_bytes = kGiB;
  run_policy(kPollInterval);
  EXPECT_EQ(decision_.reason_code, "memory_pressure");
  EXPECT_EQ(hosts_[0].pool_bytes, 3 * kGiB);
}

TEST_F(AutoscalePolicyTest, BacksOffExponentiallyAndHonorsRetryAfter) {
  add_host(kGiB, 20 * kGiB);
  for (const Duration expected_backoff : {30s, 60s, 120s, 240s, 480s, 600s, 600s}) {
    ASSERT_EQ(poll_host(policy_, 0).reason_code, "above_target");
    ASSERT_EQ(policy_.record_failure(0, 1s, now_), expected_backoff);
    now_ += expected_backoff - 1s;
    ASSERT_EQ(poll_host(policy_, 0).reason_code, "backoff");
    now_ += 1s;
  }
  ASSERT_EQ(poll_host(policy_, 0).reason_code, "above_target");
  EXPECT_EQ(policy_.record_failure(0, 1h, now_), 1h);
}

TEST_F(AutoscalePolicyTest, WaitsForOtherResizes) {
  settings_.max_concurrent_resizes = 1;
  for (int index = 0; index < 3; ++index) add_host(kGiB, 20 * kGiB);
  hosts_[0].resize_target_bytes = 2 * kGiB;
  EXPECT_EQ(poll_host(policy_, 0).reason_code, "resize_in_progress");
  EXPECT_EQ(poll_host(policy_, 1).reason_code, "above_target");
  EXPECT_EQ(poll_host(policy_, 2).reason_code, "concurrency_limit");
}

TEST_F(AutoscalePolicyTest, DividesTheBudgetInProportionToDemand) {
  settings_.budget_bytes = 20 * kGiB;
  add_host(30 * kGiB, 20 * kGiB);
  add_host(kGiB, 60 * kGiB);
  run_policy(1min);
  EXPECT_LE(get_total_bytes(), 20 * kGiB);
  run_policy(1h);
  EXPECT_NEAR(hosts_[0].pool_bytes, 5 * kGiB, 128 * kMiB);
  EXPECT_NEAR(hosts_[1].pool_bytes, 15 * kGiB, 128 * kMiB);
  EXPECT_EQ(decision_.reason_code, "budget");
}

TEST_F(AutoscalePolicyTest, NeverExceedsTheBudgetAndSettlesWhenDemandDoes) {
  settings_.budget_bytes = 100 * kGiB;
  for (int index = 0; index < 20; ++index) add_host(kGiB, kGiB);
  for (int step = 0; step < 1000; ++step) {
    set_working_set(random_() % hosts_.size(), kMiB + random_() % (30 * kGiB));
    run_policy(kPollInterval, /*first_reachable_index=*/step / 100 % 3);
    ASSERT_LE(get_total_bytes(), 100 * kGiB);
  }
  run_policy(10min);
  EXPECT_GT(get_total_bytes(), 90 * kGiB);
  resize_count_ = 0;
  run_policy(1h);
  EXPECT_EQ(resize_count_, 0);
}

TEST_F(AutoscalePolicyTest, ChargesAGrowWithUnknownOutcomeToTheBudget) {
  settings_.budget_bytes = 16 * kGiB;
  add_host(kGiB, 20 * kGiB);
  add_host(kGiB, 2 * kGiB);
  scale_host(policy_, 1);
  ASSERT_EQ(poll_host(policy_, 0).target_bytes, 11 * kGiB);
  policy_.record_failure(0, 0s, now_);
  set_working_set(1, 100 * kGiB);
  run_policy(1h, /*first_reachable_index=*/1);
  EXPECT_EQ(hosts_[1].pool_bytes, 5 * kGiB);
}

TEST_F(AutoscalePolicyTest, ReleasesTheReservationOfAGrowThatNeverArrives) {
  settings_.budget_bytes = 16 * kGiB;
  add_host(64 * kMiB, 20 * kGiB);
  add_host(kGiB, 2 * kGiB);
  scale_host(policy_, 1);
  ASSERT_EQ(poll_host(policy_, 0).target_bytes, 11 * kGiB);
  policy_.record_unknown_outcome(0);
  policy_.record_failure(0, 0s, now_);
  set_working_set(0, kMiB);
  set_working_set(1, 100 * kGiB);
  run_policy(1h);
  EXPECT_GT(hosts_[1].pool_bytes, 15 * kGiB);
}

TEST_F(AutoscalePolicyTest, SecondCopyAddsNoResize) {
  add_host(kGiB, kGiB);
  AutoscalePolicy second_policy(settings_, 1);
  for (const std::uint64_t working_set_bytes : {20 * kGiB, 4 * kGiB, 40 * kGiB, 10 * kGiB}) {
    set_working_set(0, working_set_bytes);
    for (int poll = 0; poll < 200; ++poll) {
      run_policy(kPollInterval);
      scale_host(second_policy, 0);
    }
  }
  EXPECT_EQ(resize_count_, 4);
}

TEST_F(AutoscalePolicyTest, KeepsAnOperatorsGrowForTheShrinkDelay) {
  add_host(11 * kGiB, 20 * kGiB);
  run_policy(1h);
  hosts_[0].pool_bytes = 30 * kGiB;
  ++hosts_[0].generation;
  run_policy(settings_.shrink_delay);
  EXPECT_EQ(resize_count_, 0);
}

TEST_F(AutoscalePolicyTest, ReportsEachKindOfRegressionOnceAlsoAcrossAnOutage) {
  add_host(kGiB, kGiB);
  const auto record_after_outage = [this] {
    policy_.record_unreachable(0);
    return policy_.record_status(0, hosts_[0], now_);
  };
  EXPECT_EQ(record_after_outage(), std::nullopt);
  hosts_[0].durable_lsn = 99;
  EXPECT_THAT(record_after_outage(),
              Optional(HasSubstr("durable_lsn went backwards from 100 to 99")));
  hosts_[0].generation = 0;
  EXPECT_THAT(record_after_outage(), Optional(HasSubstr("generation went backwards from 1 to 0")));
  hosts_[0].instance_id = "b";
  EXPECT_THAT(record_after_outage(), Optional(HasSubstr("instance_id changed from a to b")));
  EXPECT_EQ(record_after_outage(), std::nullopt);
}

TEST_F(AutoscalePolicyTest, ComparesTheSuccessivePrimariesOfAGroup) {
  add_host(kGiB, kGiB);
  add_host(kGiB, kGiB);
  const auto record_primary = [&](std::size_t host_index, std::uint64_t term, std::uint64_t lsn) {
    HostStatus status = hosts_[host_index];
    status.instance_id = std::to_string(host_index);
    status.group = "orders";
    status.role = "primary";
    status.term = term;
    status.durable_lsn = lsn;
    return policy_.record_status(host_index, status, now_ += 1s);
  };
  EXPECT_EQ(record_primary(0, 1, 100), std::nullopt);
  EXPECT_EQ(record_primary(1, 2, 200), std::nullopt);
  EXPECT_EQ(record_primary(0, 1, 150), std::nullopt);  // A delayed reply.
  EXPECT_THAT(record_primary(0, 1, 150), Optional(HasSubstr("term went backwards")));
  EXPECT_THAT(record_primary(1, 1, 300), Optional(HasSubstr("primary of term 1 changed")));
  EXPECT_THAT(record_primary(0, 2, 250), Optional(HasSubstr("durable_lsn went backwards")));
  EXPECT_EQ(record_primary(0, 2, 250), std::nullopt);
}

TEST_F(AutoscalePolicyTest, PressureCancelsOnlyAGrowAndPreventsTheNextOne) {
  add_host(kGiB, 8 * kGiB);
  HostStatus status = hosts_[0];
  status.resize_target_bytes = 4 * kGiB;
  EXPECT_EQ(policy_.decide_cancellation(0, status, now_), std::nullopt);
  status.memory_pressure_percent = 50;
  EXPECT_THAT(policy_.decide_cancellation(0, status, now_), Optional(HasSubstr("50.0%")));
  status.resize_target_bytes = kGiB / 2;
  EXPECT_EQ(policy_.decide_cancellation(0, status, now_), std::nullopt);
  status.resize_target_bytes.reset();
  EXPECT_EQ(policy_.decide_cancellation(0, status, now_), std::nullopt);
  EXPECT_EQ(poll_host(policy_, 0).reason_code, "pressure_hold");
}

}  // namespace
}  // namespace pagepool
