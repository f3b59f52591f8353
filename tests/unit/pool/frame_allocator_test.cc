#include "pool/frame_allocator.h"

#include "pool/pins.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using FrameAllocatorTest = PoolFixture;

TEST_F(FrameAllocatorTest, FindsEveryReservedFrameAndTriesAboutOnePinnedFrameForEach) {
  constexpr std::uint32_t kFrameCount = 4 * kExtentFrameCount;
  constexpr std::uint32_t kReservedCount = kExtentFrameCount / 2;
  create_pool(/*extent_count=*/4);
  shared_.header->used_slot_count.store(config_.slot_capacity);
  shared_.header->used_pin_group_count.store(kPinGroupsPerSlot);
  std::vector<std::uint32_t> pinned_numbers;
  for (std::uint32_t number = 0; number < kFrameCount; ++number) {
    access_page(number);
    const FrameIndex index = find_frame(number).value();
    if (is_frame_reserved(shared_, index, kExtentFrameCount)) continue;
    get_pin(shared_, number / kMaxPinCount, number % kMaxPinCount).store(index + 1);
    shared_.descriptors[index].may_be_pinned.store(true);
    pinned_numbers.push_back(number);
  }
  ASSERT_EQ(pinned_numbers.size(), kFrameCount - kReservedCount);

  const ScopedStep step(*participant_);
  FrameHolder holder(*participant_);
  FrameAllocator allocator(shared_, holder);
  for (std::uint32_t count = 0; count < kReservedCount; ++count) {
    ASSERT_TRUE(allocator.allocate_frame({})) << "count=" << count;
  }
  holder.free_held_frames();

  // Trying a pinned frame evicts its page.
  const auto is_evicted = [this](std::uint32_t number) { return !find_frame(number); };
  EXPECT_LE(std::ranges::count_if(pinned_numbers, is_evicted), kReservedCount * 1.1);
}

}  // namespace
}  // namespace pagepool
