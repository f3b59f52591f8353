#include "sizing/sizing_monitor.h"

#include <gmock/gmock.h>

#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using SizingSignalsTest = PoolFixture;

TEST_F(SizingSignalsTest, CurveOfALoadThatHasEndedIsWithdrawn) {
  create_pool(8);
  for (const double reads_per_second : {0.0, 2.0}) {
    MissRatioCurve curve(config_);
    curve.select_sizes(8);
    const auto count_published_points = [&] {
      publish_sizing_signals(shared_, curve.get_points());
      return shared_.header->resize.sizing_signals.load().point_count;
    };
    curve.add_reads(1e6);
    EXPECT_GT(count_published_points(), 0);
    for (int second = 0; second < 240; ++second) {
      curve.add_reads(reads_per_second);
      curve.decay_counts();
    }
    EXPECT_EQ(count_published_points(), 0) << "reads_per_second=" << reads_per_second;
  }
}

}  // namespace
}  // namespace pagepool
