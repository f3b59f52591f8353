#include "registry/barrier.h"
#include "support/access_trap.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using BarrierArrivalTest = PoolFixture;

TEST_F(BarrierArrivalTest, ProcessThatIsStoppedForAWholeGrowReportsTheCommittedGeneration) {
  create_pool(/*extent_count=*/1);
  publish_barrier(shared_, BarrierKind::kStart, /*extent_count=*/1);
  const AccessTrap trap(&shared_.header->barrier.committed, [this] {
    publish_barrier(shared_, BarrierKind::kSwitch, /*extent_count=*/2);
    shared_.header->barrier.committed.store({.generation = 2, .extent_count = 2});
    publish_barrier(shared_, BarrierKind::kNone, /*extent_count=*/2);
  });
  const ScopedStep step(*participant_);
  EXPECT_TRUE(trap.has_fired());
  const ProcessSlot& slot = shared_.get_used_slots().back();
  EXPECT_EQ(slot.arrived_generation.load(), 2);
  EXPECT_EQ(slot.mapped_generation.load(), 2);
}

}  // namespace
}  // namespace pagepool
