#include "latency/slow_log.h"

#include <gtest/gtest.h>

#include <memory>

#include "latency/latency_recorder.h"
#include "latency/latency_totals.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;

class SlowLogTest : public testing::Test {
 protected:
  void append_request(Duration duration) {
    append_slow_request(*state_, /*threshold=*/10ms, {.duration = duration});
  }

  std::unique_ptr<LatencyState> state_ = std::make_unique<LatencyState>();
};

TEST_F(SlowLogTest, BurstOfSlightlySlowRequestsKeepsTheSlowestOnes) {
  append_request(2s);
  append_request(100ms);
  for (int count = 0; count < 1000; ++count) append_request(99ms);

  const std::vector<SlowRequest> requests = list_slow_requests(*state_);
  ASSERT_EQ(requests.size(), 130);
  EXPECT_EQ(requests[0].id, 1002);
  EXPECT_EQ(requests[128].duration, 100ms);
  EXPECT_EQ(requests[129].duration, 2s);
}

TEST_F(SlowLogTest, EntryThatAKilledWriterLeftIncompleteIsNotListed) {
  append_request(20ms);
  append_request(30ms);
  state_->slow_requests[0].entries[0].id = 129;

  const std::vector<SlowRequest> requests = list_slow_requests(*state_);
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].duration, 30ms);
}

TEST_F(SlowLogTest, TotalsAddTheWeightsOfAllSlots) {
  for (SlotIndex slot_index = 0; slot_index < 100; ++slot_index) {
    state_->record_sample(LatencyKind::kLibraryRead, slot_index, 5us, /*weight=*/3);
  }
  state_->record_sample(LatencyKind::kLibraryRead, /*slot_index=*/0, 1h);

  const LatencyTotals totals = LatencyTotals::load(*state_, LatencyKind::kLibraryRead);
  EXPECT_EQ(totals.bucket_counts[3], 300);
  EXPECT_EQ(totals.bucket_counts.back(), 1);
  EXPECT_NEAR(totals.total_seconds, 3600.0015, 1e-9);
}

TEST(RequestTimerTest, LongestWaitIsTheSumOfItsIntervals) {
  RequestTimer timer(TimePoint(1s));
  timer.add_wait(WaitCause::kDiskRead, TimePoint(3s));
  timer.add_wait(WaitCause::kCpu, TimePoint(6s));
  timer.add_wait(WaitCause::kDiskRead, TimePoint(8s));
  EXPECT_EQ(timer.get_duration(), 7s);
  EXPECT_EQ(timer.find_longest_wait(), std::pair(WaitCause::kDiskRead, Duration(4s)));
}

}  // namespace
}  // namespace pagepool
