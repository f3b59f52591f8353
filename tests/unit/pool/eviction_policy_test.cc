#include "pool/eviction_policy.h"

#include "pool/page_versions.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

class EvictionPolicyTest : public PoolFixture {
 protected:
  static constexpr std::uint32_t kPageNumber = 0;

  EvictionPolicyTest() { create_pool(/*extent_count=*/1); }

  FrameReference stage_write(std::uint32_t page_number) {
    const ScopedStep step(*participant_);
    FrameHolder holder(*participant_);
    const FrameReference frame =
        FrameAllocator(shared_, holder).allocate_protected_frame(/*usage_count=*/0).value();
    std::memcpy(mapping_->get_frame_data(frame.index), &page_number, sizeof(page_number));
    shared_.descriptors[frame.index].key.store({kVolumeId, page_number});
    holder.submit_held_frames(/*channel_index=*/0, /*submitted_count=*/1);
    return frame;
  }

  void publish_write(FrameReference frame) {
    const PageRecord record =
        PageTable(shared_).create_record(shared_.descriptors[frame.index].key.load());
    link_written_frame(shared_, record, frame, kFirstLsn);
    finish_written_frame(shared_, record, frame, /*checksum=*/0);
  }

  void write_page(std::uint32_t page_number) { publish_write(stage_write(page_number)); }

  void write_other_pages(std::uint32_t page_count) {
    for (; page_count != 0; --page_count) write_page(++last_page_number_);
  }
  void pass_correlation_window() { write_other_pages(kExtentFrameCount / 16); }

  // Returns whether kPageNumber stays cached while new pages replace everything on probation.
  bool survives_probation() {
    write_other_pages(2 * kExtentFrameCount);
    return find_frame(kPageNumber).has_value();
  }

  std::uint32_t last_page_number_ = kPageNumber;
};

TEST_F(EvictionPolicyTest, RewritesAddNothingToOneRead) {
  access_page(kPageNumber);
  pass_correlation_window();
  for (int count = 0; count < 20; ++count) write_page(kPageNumber);
  EXPECT_FALSE(survives_probation());
}

TEST_F(EvictionPolicyTest, ReadsOfDifferentVersionsAddUp) {
  write_page(kPageNumber);
  pass_correlation_window();
  for (int count = 0; count < 2; ++count) {
    access_page(kPageNumber);
    write_page(kPageNumber);
  }
  EXPECT_TRUE(survives_probation());
}

TEST_F(EvictionPolicyTest, OneBurstOfReadsAndWritesDoesNotProtectAPage) {
  for (int count = 0; count < 20; ++count) {
    access_page(kPageNumber);
    write_page(kPageNumber);
  }
  EXPECT_FALSE(survives_probation());
}

TEST_F(EvictionPolicyTest, RewriteKeepsAPageProtectedAndItsUsageCount) {
  access_page(kPageNumber);
  pass_correlation_window();
  access_page(kPageNumber);
  ASSERT_TRUE(survives_probation());
  for (int count = 0; count < 5; ++count) access_page(kPageNumber);
  write_page(kPageNumber);
  EXPECT_EQ(shared_.descriptors[find_frame(kPageNumber).value()].get_usage_count(), 5);
  EXPECT_TRUE(survives_probation());
}

TEST_F(EvictionPolicyTest, ReadsOfAnUnpublishedVersionCount) {
  access_page(kPageNumber);
  pass_correlation_window();
  const FrameReference frame = stage_write(kPageNumber);
  record_frame_use(shared_.descriptors[frame.index]);
  publish_write(frame);
  EXPECT_TRUE(survives_probation());
}

TEST_F(EvictionPolicyTest, WriteThatIsPublishedLateEntersOnProbation) {
  const FrameReference frame = stage_write(kPageNumber);
  write_other_pages(2 * kExtentFrameCount);
  publish_write(frame);
  EXPECT_FALSE(survives_probation());
}

TEST_F(EvictionPolicyTest, RejectedWriteLeavesThePageOnProbation) {
  write_page(kPageNumber);
  free_frame(shared_, stage_write(kPageNumber), FrameState::kHeld);
  EXPECT_FALSE(survives_probation());
}

TEST_F(EvictionPolicyTest, WritesAgeNoEvictionStamp) {
  access_page(kPageNumber);
  ASSERT_FALSE(survives_probation());
  write_other_pages(2 * kExtentFrameCount);
  access_page(kPageNumber);
  EXPECT_TRUE(survives_probation());
}

TEST_F(EvictionPolicyTest, UnreadPageGetsNoEvictionStamp) {
  write_page(kPageNumber);
  ASSERT_FALSE(survives_probation());
  access_page(kPageNumber);
  EXPECT_FALSE(survives_probation());
}

}  // namespace
}  // namespace pagepool
