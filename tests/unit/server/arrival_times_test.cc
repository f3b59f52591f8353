#include "server/worker/arrival_times.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

TEST(ArrivalTimesTest, PipelinedRequestKeepsTheTimeOfItsOwnReceipt) {
  using std::chrono::seconds;
  ArrivalTimes times;
  for (const int time_s : {1, 2, 3}) times.add_input(/*size_bytes=*/10, TimePoint(seconds(time_s)));
  for (const auto& [buffered_bytes, expected_s] : {std::pair(21, 1), {20, 2}, {1, 3}}) {
    times.retain_input(buffered_bytes);
    EXPECT_EQ(times.get_oldest_time(), TimePoint(seconds(expected_s)));
  }
  times.retain_input(0);
  EXPECT_TRUE(times.is_empty());
}

}  // namespace
}  // namespace pagepool
