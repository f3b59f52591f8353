#include "replication/lag_throttle.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class LagThrottleTest : public testing::Test {
 protected:
  // The rates are in LSNs per millisecond. Returns the mean rate of the acknowledgements.
  double measure_rate(std::uint64_t client_rate, std::uint64_t member_rate) {
    constexpr int kDurationMs = 10'000;
    const Lsn first_lsn = acknowledged_lsn_;
    for (int step = 0; step < kDurationMs; ++step) {
      now_ += std::chrono::milliseconds(1);
      member_lsn_ += member_rate;
      acknowledged_lsn_ = std::min(acknowledged_lsn_ + client_rate,
                                   throttle_.limit_lsn(now_, member_lsn_, acknowledged_lsn_));
    }
    return static_cast<double>(acknowledged_lsn_ - first_lsn) / kDurationMs;
  }

  LagThrottle throttle_;
  TimePoint now_;
  Lsn member_lsn_ = 1;
  Lsn acknowledged_lsn_ = 10'000'000;
};

TEST_F(LagThrottleTest, MemberGainsOnClientsOfItsOwnSpeedForAtMostAnEighth) {
  const double rate = measure_rate(80, 80);
  EXPECT_GE(rate, 70);
  EXPECT_LT(rate, 72);
}

TEST_F(LagThrottleTest, FastMemberDelaysNothing) { EXPECT_EQ(measure_rate(60, 80), 60); }

TEST_F(LagThrottleTest, MemberThatWouldNotGainDelaysNothing) {
  EXPECT_EQ(measure_rate(80, 69), 80);
}

TEST_F(LagThrottleTest, StoppedMemberEndsTheLimit) {
  measure_rate(80, 80);
  EXPECT_GT(measure_rate(80, 0), 79.4);
}

}  // namespace
}  // namespace pagepool
