#include <gtest/gtest.h>

#include "bench/timeline.h"

namespace pagepool::bench {
namespace {

TEST(ServerKillsTest, CountExcludesKillsBeforeTheRunAndSpansRestarts) {
  Timeline timeline;
  timeline.statuses = {{.status = {.start_epoch = 1, .kill_count = 40}},
                       {.status = {.start_epoch = 1, .kill_count = 42}},
                       {.status = {.start_epoch = 2, .kill_count = 1}}};
  EXPECT_EQ(timeline.count_server_kills(), 3);
}

}  // namespace
}  // namespace pagepool::bench
