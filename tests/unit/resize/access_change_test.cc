#include <sys/mman.h>

#include "registry/barrier.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using AccessChangeTest = PoolFixture;

TEST_F(AccessChangeTest, UnmappedExtentsReturnAtTheirOffsetsInTheChunks) {
  constexpr std::uint32_t kExtentsPerChunk = 2;
  config_.max_chunk_size_bytes = kExtentsPerChunk * kExtentBytes;
  create_pool(/*extent_count=*/16);
  const auto addresses = AddressRange::reserve(pool_range_.size()).value();
  PoolMapping mapping(shared_, addresses.get_range(), Role::kWorker);
  for (const std::uint32_t extent_count : {5, 2, 3, 15, 1, 4}) {
    publish_barrier(shared_, BarrierKind::kSwitch, extent_count);
    mapping.apply_barrier(/*waits_for_commit=*/false);
    for (std::uint32_t index = 0; index < extent_count; ++index) {
      const auto expected = static_cast<std::byte>(extent_count + index);
      pool_range_[(index + 1) * kExtentBytes - 1] = expected;
      EXPECT_EQ(mapping.get_extents(index, index + 1).back(), expected);
    }
    EXPECT_FALSE(populate_memory(mapping.get_extents(extent_count, extent_count + 1),
                                 PageBacking::kSmallPages));
    // A hole punch needs a mapping of the segment, and mincore() a mapping of any kind.
    const std::uint32_t detached_extent = round_up(extent_count, kExtentsPerChunk);
    const std::span<std::byte> removed = mapping.get_extents(detached_extent, detached_extent + 1);
    EXPECT_FALSE(release_memory(removed));
    unsigned char residency = 0;
    EXPECT_EQ(::mincore(removed.data(), 1, &residency), 0);
  }
}

TEST_F(AccessChangeTest, AttachedProcessCannotAccessFramesBeyondItsAddresses) {
  config_.max_chunk_size_bytes = kExtentBytes;
  create_pool(/*extent_count=*/3);
  const auto addresses = AddressRange::reserve(2 * kExtentBytes).value();
  PoolMapping mapping(shared_, addresses.get_range(), Role::kAttached);
  mapping.apply_barrier(/*waits_for_commit=*/true);
  EXPECT_TRUE(mapping.try_access_frame(2 * kExtentFrameCount - 1));
  EXPECT_FALSE(mapping.try_access_frame(2 * kExtentFrameCount));
  EXPECT_EQ(mapping.check_access().error().code, ErrorCode::kResourceExhausted);
}

TEST_F(AccessChangeTest, AttachedProcessDefersOnlyAStaggeredChangeWhileAnotherIsInProgress) {
  create_pool(/*extent_count=*/1);
  BarrierState& state = shared_.header->barrier;
  const auto arrives_in_next_step = [&] {
    const ScopedStep step(*participant_);
    return participant_->get_slot().arrived_epoch.load() == state.current.load().epoch;
  };
  const std::vector<std::function<void()>> releasing_events = {
      [&] { state.admitted_slot_count.store(kAllSlotsAdmitted); },
      [&] { state.backpressure_end_time.store(get_time()); },
      [&] { state.access_change_deadline.store(get_time()); }};
  for (const auto& run_event : releasing_events) {
    publish_barrier(shared_, BarrierKind::kSwitch, /*extent_count=*/2, /*is_staggered=*/true);
    state.admitted_slot_count.store(config_.slot_capacity);
    state.backpressure_end_time.store(TimePoint::max());
    state.access_change_deadline.store(TimePoint::max());
    EXPECT_FALSE(arrives_in_next_step());
    run_event();
    EXPECT_TRUE(arrives_in_next_step());
  }
  EXPECT_EQ(state.access_change_deadline.load(), TimePoint());
}

}  // namespace
}  // namespace pagepool
