#include "sizing/pressure_policy.h"

#include <gmock/gmock.h>

#include <functional>

#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;

// Pools and another program in one cgroup. A resize takes effect after `resize_duration_`, and a
// grow fails if it would leave less than the reserve then.
class PressurePolicyTest : public testing::Test {
 protected:
  struct Pool {
    std::uint64_t requested_bytes = 0;
    std::uint64_t size_bytes = requested_bytes;
    std::uint64_t target_bytes = requested_bytes;
    TimePoint step_time;
    int resize_count = 0;
    PressurePolicy policy;
  };

  static constexpr Duration kTick = 10ms;

  [[nodiscard]] std::int64_t get_available_bytes() const {
    std::uint64_t used_bytes = other_bytes_;
    for (const Pool& pool : pools_) used_bytes += pool.size_bytes;
    return static_cast<std::int64_t>(scope_.total_bytes - used_bytes);
  }

  void finish_resize(Pool& pool) {
    ++pool.resize_count;
    if (pool.target_bytes < pool.size_bytes) {
      pool.policy.record_shrink(now_, resize_duration_);
    } else if (std::cmp_less(get_available_bytes(),
                             pool.target_bytes - pool.size_bytes + reserve_bytes_)) {
      pool.target_bytes = pool.size_bytes;
      pool.policy.record_failed_grow(now_);
    } else {
      pool.policy.record_grow(now_);
    }
    pool.size_bytes = pool.target_bytes;
  }

  void step_pool(Pool& pool) {
    if (pool.target_bytes != pool.size_bytes) finish_resize(pool);
    scope_.available_bytes = std::max<std::int64_t>(get_available_bytes(), 0);
    scope_.anonymous_bytes = other_bytes_;
    pool.policy.record_sample({now_, {scope_}, reserve_bytes_, pool.size_bytes});
    if (const auto shortage = pool.policy.find_shortage()) {
      pool.target_bytes = std::max(
          subtract_saturating(pool.size_bytes, round_up(shortage->size_bytes, kExtentSizeBytes)),
          kExtentSizeBytes);
    } else {
      pool.target_bytes +=
          round_down(pool.policy.choose_growth_bytes(pool.requested_bytes - pool.size_bytes),
                     kExtentSizeBytes);
    }
    pool.step_time =
        now_ + (pool.target_bytes != pool.size_bytes ? resize_duration_
                                                     : pool.policy.get_sample_interval());
  }

  void run_pools(
      Duration duration, const std::function<void()>& run_tick = [] {}) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kTick) {
      run_tick();
      min_available_bytes_ = std::min(min_available_bytes_, get_available_bytes());
      for (Pool& pool : pools_) {
        if (now_ >= pool.step_time) step_pool(pool);
      }
    }
  }

  void allocate_memory(std::uint64_t size_bytes, Duration duration) {
    run_pools(duration, [&] { other_bytes_ += size_bytes / (duration / kTick); });
  }

  void run_with_stalls(Duration duration, std::uint64_t faults_per_tick) {
    run_pools(duration, [&] {
      scope_.stall_time += kTick / 2;
      scope_.major_fault_count += faults_per_tick;
    });
  }

  TimePoint now_{1h};
  MemoryScope scope_{.total_bytes = 5 * kGiB};
  std::uint64_t reserve_bytes_ = 320 * kMiB;
  std::uint64_t other_bytes_ = 64 * kMiB;
  Duration resize_duration_ = 200ms;
  std::int64_t min_available_bytes_ = INT64_MAX;
  std::vector<Pool> pools_{{4 * kGiB}};
};

TEST_F(PressurePolicyTest, KeepsMemoryForAProgramOfAnySpeedAndGrowsBackInOneStep) {
  for (const Duration duration : {2s, 3s, 10s, 600s}) {
    run_pools(11min);
    allocate_memory(2 * kGiB, duration);
    run_pools(1min);
    EXPECT_GT(min_available_bytes_, 0);
    EXPECT_GE(get_available_bytes(), reserve_bytes_);
    EXPECT_GE(pools_[0].size_bytes, 2 * kGiB);
    other_bytes_ = 64 * kMiB;
    pools_[0].resize_count = 0;
    run_pools(PressurePolicy::kMinGrowDelay + 1s);
    EXPECT_EQ(pools_[0].size_bytes, 4 * kGiB);
    EXPECT_EQ(pools_[0].resize_count, 1);
  }
}

TEST_F(PressurePolicyTest, MemoryAboveTheReserveIsLeftAlone) {
  run_pools(1s);
  allocate_memory(256 * kMiB, 100ms);
  allocate_memory(380 * kMiB, 10s);
  run_pools(1min);
  EXPECT_EQ(pools_[0].resize_count, 0);
}

TEST_F(PressurePolicyTest, LowerLimitCausesOneShrinkOfTheSizeThatItNeeds) {
  run_pools(1s);
  scope_.total_bytes -= 900 * kMiB;
  run_pools(20min);
  EXPECT_EQ(pools_[0].resize_count, 1);
  EXPECT_LE(get_available_bytes(), 2 * reserve_bytes_);
}

TEST_F(PressurePolicyTest, GrowsBackInPartAndThenToASizeThatLeavesLittleMoreThanTheReserve) {
  allocate_memory(3 * kGiB, 30s);
  other_bytes_ = 2 * kGiB;
  run_pools(1min);
  EXPECT_EQ(get_available_bytes(), 2 * reserve_bytes_);
  other_bytes_ = kGiB - reserve_bytes_ * 5 / 4;
  run_pools(1min);
  EXPECT_EQ(pools_[0].size_bytes, 4 * kGiB);
}

TEST_F(PressurePolicyTest, PeriodicProgramStopsCausingResizes) {
  const auto run_periods = [this](int count) {
    for (int index = 0; index < count; ++index) {
      allocate_memory(2 * kGiB, 4s);
      other_bytes_ = 64 * kMiB;
      run_pools(56s);
    }
  };
  run_periods(6);
  pools_[0].resize_count = 0;
  run_periods(30);
  EXPECT_EQ(pools_[0].resize_count, 0);
  run_pools(2min);
  EXPECT_EQ(pools_[0].size_bytes, 4 * kGiB);
}

TEST_F(PressurePolicyTest, SeveralPoolsSettleAndAllGrowBack) {
  pools_.assign(4, {kGiB});
  allocate_memory(2 * kGiB, 3s);
  for (const std::uint64_t other_bytes : {2 * kGiB, kGiB, 64 * kMiB}) {
    other_bytes_ = other_bytes;
    run_pools(10min);
    for (Pool& pool : pools_) pool.resize_count = 0;
    run_pools(15min);
    for (const Pool& pool : pools_) EXPECT_EQ(pool.resize_count, 0) << other_bytes;
    EXPECT_GE(get_available_bytes(), reserve_bytes_);
  }
  EXPECT_GT(min_available_bytes_, 0);
  for (const Pool& pool : pools_) EXPECT_EQ(pool.size_bytes, kGiB);
}

TEST_F(PressurePolicyTest, StallsShrinkThePoolUntilAQuarterOfTheMemoryIsAvailable) {
  run_with_stalls(4s, /*faults_per_tick=*/10);
  EXPECT_EQ(pools_[0].resize_count, 0);
  run_with_stalls(2s, /*faults_per_tick=*/10);
  EXPECT_EQ(pools_[0].size_bytes, 4 * kGiB - 512 * kMiB);
  run_with_stalls(8s, /*faults_per_tick=*/10);
  EXPECT_EQ(pools_[0].resize_count, 1);
}

TEST_F(PressurePolicyTest, StallsThatASmallerPoolCannotRelieveAreIgnored) {
  run_with_stalls(1min, /*faults_per_tick=*/0);  // A file is scanned.
  scope_.free_bytes = 900 * kMiB;                // Another cgroup is at its own limit.
  run_with_stalls(1min, /*faults_per_tick=*/10);
  EXPECT_EQ(pools_[0].resize_count, 0);
}

TEST(MemoryReserveTest, DefaultFollowsTheSmallestScope) {
  const auto get_default_bytes = [](std::uint64_t total_bytes) {
    return get_memory_reserve({}, {.scopes = {{kTiB}, {total_bytes}}});
  };
  EXPECT_EQ(get_default_bytes(5 * kGiB), 320 * kMiB);
  EXPECT_EQ(get_default_bytes(16 * kGiB), 512 * kMiB);
  EXPECT_EQ(get_default_bytes(512 * kGiB), 8 * kGiB);
  EXPECT_EQ(get_memory_reserve({.memory_reserve_bytes = 0}, {.scopes = {{kTiB}}}), 0);
}

}  // namespace
}  // namespace pagepool
