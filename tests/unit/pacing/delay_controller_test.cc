#include "pacing/delay_controller.h"

#include "pacing/delay_budget.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

class DelayControllerTest : public PoolFixture {
 protected:
  void SetUp() override {
    config_.resize_cpu_percent = 25;
    create_pool(32);
  }

  double compute_concurrency(WorkKind kind, const SizingSignals& signals) {
    shared_.header->resize.sizing_signals.store(signals);
    const DelayBudget budget(shared_.header->pacing, kind, /*max_concurrency=*/4);
    DelayController controller(shared_);
    sleep_for(std::chrono::milliseconds(200));  // The longest interval between two samples.
    controller.run_step();
    return budget.get_concurrency();
  }
};

TEST_F(DelayControllerTest, MemoryPressureHurriesOnlyAShrinkThatRelievesIt) {
  using enum WorkKind;
  EXPECT_EQ(compute_concurrency(kRelease, {kExtentBytes, 0.9}), 0.25);
  EXPECT_EQ(compute_concurrency(kRelease, {kExtentBytes, 1.0}), 4);
  EXPECT_EQ(compute_concurrency(kDrain, {kExtentBytes - 1, std::nullopt}), 4);
  EXPECT_EQ(compute_concurrency(kPopulation, {0, 50.0}), 0.25);
  shared_.header->config.pool_backing = PageBacking::kHugetlb;
  EXPECT_EQ(compute_concurrency(kRelease, {0, 50.0}), 0.25);
}

}  // namespace
}  // namespace pagepool
