#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "pool/log_index.h"
#include "pool/volume_table.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

class PoolProperty : public PoolFixture {
 public:
  ~PoolProperty() override = default;

 protected:
  void SetUp() override { create_pool(/*extent_count=*/1); }

  // Reads pages [first_page, first_page + page_count) and returns the number of hits.
  std::uint32_t access_range(std::uint32_t first_page, std::uint32_t page_count) {
    std::uint32_t hit_count = 0;
    for (std::uint32_t index = 0; index < page_count; ++index) {
      hit_count += access_page(first_page + index) ? 1 : 0;
    }
    return hit_count;
  }

  std::uint32_t count_frames(FrameState state) {
    std::uint32_t frame_count = 0;
    for (FrameIndex index = 0; index < kExtentFrameCount; ++index) {
      frame_count += shared_.descriptors[index].status.load().state == state ? 1 : 0;
    }
    return frame_count;
  }
};

std::uint32_t draw_integer(std::uint32_t minimum, std::uint32_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, limit));
}

RC_GTEST_FIXTURE_PROP(PoolProperty, PageTableBehavesAsAMap,
                      (const std::vector<std::uint32_t>& page_numbers)) {
  PageTable page_table(shared_);
  std::map<std::uint32_t, PageVersion> expected_versions;
  for (Lsn lsn = kFirstLsn; const std::uint32_t page_number : page_numbers) {
    expected_versions[page_number] = {++lsn, ~page_number};
    expected_versions.try_emplace(page_number ^ 1U << lsn % 32);
    RC_ASSERT(
        page_table.restore_version({kVolumeId, page_number}, {lsn, ~page_number}).has_value());
  }
  for (const auto& [page_number, version] : expected_versions) {
    const bool is_equal = page_table.load_version({kVolumeId, page_number}) == version;
    RC_ASSERT(is_equal);
  }
}

RC_GTEST_FIXTURE_PROP(PoolProperty, PagesThatFitAreNeverEvicted, ()) {
  const std::uint32_t page_count = draw_integer(1, kExtentFrameCount + 1);
  RC_ASSERT(access_range(0, page_count) == 0U);
  RC_ASSERT(access_range(0, page_count) == page_count);
}

RC_GTEST_FIXTURE_PROP(PoolProperty, ScanDoesNotDisplaceReusedPages, ()) {
  const std::uint32_t hot_page_count = draw_integer(1, kExtentFrameCount * 3 / 4);
  access_range(0, hot_page_count);
  access_range(0, hot_page_count);
  access_range(kExtentFrameCount, draw_integer(1, 8 * kExtentFrameCount));
  RC_ASSERT(access_range(0, hot_page_count) == hot_page_count);
}

RC_GTEST_FIXTURE_PROP(PoolProperty, ReclaimFreesExactlyTheHeldFrames, ()) {
  access_range(0, kExtentFrameCount);
  const std::uint32_t held_count = draw_integer(1, kExtentFrameCount + 1);
  FrameHolder holder(*participant_);
  for (std::uint32_t index = 0; index < held_count; ++index) {
    RC_ASSERT(FrameAllocator(shared_, holder).allocate_frame({}).has_value());
  }
  RC_ASSERT(count_frames(FrameState::kHeld) == held_count);

  reclaim_slot_frames(shared_, participant_->get_slot_index());

  std::uint32_t cached_count = 0;
  for (std::uint32_t page = 0; page < kExtentFrameCount; ++page)
    cached_count += find_frame(page) ? 1 : 0;
  RC_ASSERT(count_frames(FrameState::kFree) == held_count);
  RC_ASSERT(cached_count == kExtentFrameCount - held_count);
}

RC_GTEST_FIXTURE_PROP(PoolProperty, RestoringRetiredFramesKeepsTheirPages, ()) {
  access_range(0, kExtentFrameCount);
  const FrameIndex first_index = draw_integer(0, kExtentFrameCount);
  FrameHolder holder(*participant_);
  for (FrameIndex index = first_index; index < kExtentFrameCount; ++index) {
    RC_ASSERT(holder.retire_frame(index));
  }
  RC_ASSERT(count_frames(FrameState::kResident) == first_index);
  for (FrameIndex index = 0; index < kExtentFrameCount; ++index) holder.restore_frame(index);
  RC_ASSERT(access_range(0, kExtentFrameCount) == kExtentFrameCount);
}

RC_GTEST_FIXTURE_PROP(PoolProperty, DirtyPageCountMatchesTheLogAboveTheTail, ()) {
  LogState& log = shared_.header->log;
  LogIndex log_index(shared_);
  std::map<std::uint32_t, Lsn> newest_lsns;
  log.tail_lsn.store(kFirstLsn);
  const std::uint32_t distance = draw_integer(0, config_.log_block_count - 100);
  for (Lsn lsn = kFirstLsn; lsn < 3 * config_.log_block_count;) {
    const Lsn next_lsn = lsn + draw_integer(2, 100);
    const std::uint32_t page_number = draw_integer(0, 50);
    log_index.add_batch(lsn, next_lsn);
    log_index.add_page({{kVolumeId, page_number}, {next_lsn - 1}});
    log_index.remove_page(std::exchange(newest_lsns[page_number], next_lsn - 1));
    lsn = next_lsn;
    log.published_lsn.store(lsn);
    log.tail_lsn.store_maximum(lsn - std::min<Lsn>(lsn, distance));
    const std::uint64_t expected_count = std::ranges::count_if(
        newest_lsns, [&](const auto& page) { return page.second >= log.tail_lsn.load(); });
    RC_ASSERT(log_index.count_dirty_pages() == expected_count);
  }
}

TEST_F(PoolProperty, CachedVolumeNameFollowsRenameAndDeletion) {
  VolumeTable writer(shared_);
  VolumeTable reader(shared_);
  writer.publish_volume({kVolumeId, 7, "old"});
  EXPECT_EQ(reader.find_volume("old"), (VolumeStatus{kVolumeId, 7}));
  writer.publish_volume({kVolumeId, 9, "new"});
  EXPECT_EQ(reader.find_volume("old"), std::nullopt);
  EXPECT_EQ(reader.find_volume("new"), (VolumeStatus{kVolumeId, 9}));
  writer.remove_volume(kVolumeId);
  EXPECT_EQ(reader.find_volume("new"), std::nullopt);
}

}  // namespace
}  // namespace pagepool
