#include "pool/free_frames.h"

#include <set>

#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using FreeFramesTest = PoolFixture;

TEST_F(FreeFramesTest, FramesBeyondTheRingsCapacityAreReusedBeforeAnyEviction) {
  config_.hint_capacity = 64;
  create_pool(/*extent_count=*/8);
  constexpr std::uint32_t kFrameCount = 8 * kExtentFrameCount;
  for (std::uint32_t number = 0; number < kFrameCount; ++number) {
    access_page(number);
    access_page(number);
  }
  access_page(3 * kFrameCount);  // This eviction ends the probation of most pages.
  for (FrameIndex index = 0; index < kFrameCount; index += 2) {
    const ScopedStep step(*participant_);
    FrameHolder holder(*participant_);
    ASSERT_TRUE(holder.claim_frame(index));
    holder.free_held_frames();
  }

  int hit_count = 0;
  for (int pass = 0; pass < 2; ++pass) {
    for (std::uint32_t offset = 0; offset < kFrameCount / 2; ++offset) {
      hit_count += access_page(kFrameCount + offset) ? 1 : 0;
    }
  }
  EXPECT_EQ(hit_count, kFrameCount / 2);
}

// Pages without a hit are evicted from probation, so the clock hand never moves.
TEST_F(FreeFramesTest, FrameWithoutAHintIsReusedWhenEveryEvictionIsFromProbation) {
  create_pool(/*extent_count=*/1);
  for (std::uint32_t number = 1; number < kExtentFrameCount; ++number) access_page(number);
  {
    const ScopedStep step(*participant_);
    FrameHolder holder(*participant_);
    ASSERT_TRUE(FrameAllocator(shared_, holder).allocate_free_frame(/*usage_count=*/0));
    holder.free_held_frames();
  }
  // As if free_frame() had been killed before it stored the hint.
  const FrameIndex frame_index =
      take_free_frame_hint(shared_, shared_.header->allocator.allocation_limit.load()).value();

  for (std::uint32_t offset = 0; offset < kExtentFrameCount; ++offset) {
    access_page(kExtentFrameCount + offset);
  }
  EXPECT_EQ(shared_.header->allocator.clock_hand.load(), 0);
  EXPECT_EQ(shared_.descriptors[frame_index].status.load().state, FrameState::kResident);
}

TEST_F(FreeFramesTest, LowerAllocationLimitLeavesNoStaleProbationElementsToRequests) {
  create_pool(/*extent_count=*/8);
  for (std::uint32_t number = 0; number < 8 * kExtentFrameCount; ++number) access_page(number);
  const AllocatorState& allocator = shared_.header->allocator;
  set_allocation_limit(shared_, 8 * kExtentFrameCount);
  EXPECT_EQ(allocator.probation_tail.load(), 0);

  set_allocation_limit(shared_, kExtentFrameCount);
  const std::uint64_t tail = allocator.probation_tail.load();
  access_page(8 * kExtentFrameCount);
  EXPECT_EQ(allocator.probation_tail.load(), tail);
}

TEST_F(FreeFramesTest, PagesStayOnProbationThroughAnIncrementOfAGrow) {
  create_pool(/*extent_count=*/8);
  set_allocation_limit(shared_, 7 * kExtentFrameCount);
  std::uint32_t page_count = 0;
  for (; page_count < 7 * kExtentFrameCount; ++page_count) {
    access_page(page_count);
    if (page_count < 6 * kExtentFrameCount) access_page(page_count);
  }
  while (find_frame(6 * kExtentFrameCount)) access_page(page_count++);

  set_allocation_limit(shared_, 8 * kExtentFrameCount);
  for (std::uint32_t count = 0; count < kExtentFrameCount; ++count) access_page(page_count++);
  constexpr std::uint32_t kOldestUnusedPage = 6 * kExtentFrameCount + 1;
  EXPECT_TRUE(find_frame(kOldestUnusedPage));
  access_page(page_count);
  EXPECT_FALSE(find_frame(kOldestUnusedPage));
}

TEST_F(FreeFramesTest, ScanReturnsEachFrameOnceAndInterleavesHugePages) {
  constexpr std::uint32_t kExtentCount = kInterleavedFrameCount / kExtentFrameCount + 3;
  create_pool(kExtentCount);
  std::set<FrameIndex> indexes;
  std::set<FrameIndex> first_huge_pages;
  while (const std::optional<FrameIndex> index =
             take_free_frame_hint(shared_, shared_.header->allocator.allocation_limit.load())) {
    ASSERT_TRUE(indexes.insert(*index).second);
    if (indexes.size() <= 32) first_huge_pages.insert(*index / kExtentFrameCount);
  }
  EXPECT_EQ(indexes.size(), kExtentCount * kExtentFrameCount);
  EXPECT_EQ(*indexes.rbegin(), indexes.size() - 1);
  EXPECT_EQ(first_huge_pages.size(), 16);
}

}  // namespace
}  // namespace pagepool
