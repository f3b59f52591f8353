#include "replication/catch_up_throttle.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class CatchUpThrottleTest : public testing::Test {
 protected:
  // The rates are in blocks per millisecond. Returns the number of blocks that were committed.
  std::uint64_t run_for(int duration_ms, std::uint64_t client_rate, std::uint64_t member_rate) {
    const Lsn first_lsn = committed_lsn_;
    for (int step = 0; step < duration_ms; ++step) {
      now_ += std::chrono::milliseconds(1);
      member_lsn_ += member_rate;
      committed_lsn_ = std::min(committed_lsn_ + client_rate,
                                throttle_.limit_commits(now_, member_lsn_, committed_lsn_));
    }
    return committed_lsn_ - first_lsn;
  }

  CatchUpThrottle throttle_;
  TimePoint now_;
  Lsn member_lsn_ = 1;
  Lsn committed_lsn_ = 10'000'000;
};

TEST_F(CatchUpThrottleTest, MemberGainsOnClientsOfItsOwnSpeed) {
  run_for(1000, 80, 80);
  EXPECT_EQ(run_for(1000, 80, 80), 70'000U);
}

TEST_F(CatchUpThrottleTest, FastMemberDelaysNothing) { EXPECT_EQ(run_for(1000, 60, 80), 60'000U); }

TEST_F(CatchUpThrottleTest, SlowMemberDelaysNothing) { EXPECT_EQ(run_for(1000, 80, 30), 80'000U); }

TEST_F(CatchUpThrottleTest, StoppedMemberDelaysCommitsForAtMostTwoIntervals) {
  run_for(1150, 80, 80);
  run_for(400, 80, 0);
  EXPECT_EQ(run_for(1000, 80, 0), 80'000U);
}

}  // namespace
}  // namespace pagepool
