#include "wal/admission_queue.h"

#include <gmock/gmock.h>

#include "access/page_writer.h"
#include "access/write_admission.h"
#include "registry/channels.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One bulk write exceeds the budget. Channel 0 has submitted one, and channels 2 and 1 wait.
class AdmissionQueueTest : public PoolFixture {
 protected:
  static constexpr std::uint32_t kBulkPageCount = kExtentFrameCount / 4 + 1;

  void SetUp() override {
    create_pool(1);
    shared_.header->used_channel_count.store(4);
    start_wal_writer();
    ASSERT_TRUE(try_write(0));
    for (const ChannelIndex index : {2, 1}) {
      ASSERT_FALSE(try_write(index));
      ASSERT_THAT(grant_admissions(), IsEmpty());
    }
  }

  void start_wal_writer() {
    queue_.emplace(shared_);
    ready_channels_.emplace(shared_, ServiceId::kWalWriter);
  }

  bool try_write(ChannelIndex index, std::uint32_t page_count = kBulkPageCount) {
    const std::vector<std::byte> page(config_.page_size_bytes);
    const std::vector<PageWrite> pages(page_count, {{kVolumeId, 0}, page.data()});
    const Waker waker(shared_, {-1, -1, -1});
    const ScopedStep step(*participant_);
    return PageWriter(*participant_, waker).submit_write(index, 0, pages, 0) ==
           SubmitStatus::kSubmitted;
  }

  // The write's frames stay held.
  void complete_write(ChannelIndex index) {
    count_unpublished_pages(shared_.header->log, kBulkPageCount, /*sign=*/-1);
    shared_.channels[index].completed_count.fetch_add(1);
  }

  std::vector<ChannelIndex> grant_admissions() {
    queue_->add_waiters(ready_channels_->take_channels());
    const std::span<const ChannelIndex> indexes = queue_->grant_admissions(now_);
    return {indexes.begin(), indexes.end()};
  }

  std::optional<AdmissionQueue> queue_;
  std::optional<ReadyChannels> ready_channels_;
  TimePoint now_;
};

TEST_F(AdmissionQueueTest, WritesAreAdmittedInArrivalOrder) {
  complete_write(0);
  EXPECT_FALSE(try_write(0));
  EXPECT_FALSE(try_write(1));
  for (const ChannelIndex index : {2, 1}) {
    EXPECT_THAT(grant_admissions(), ElementsAre(index));
    EXPECT_FALSE(try_write(0));
    EXPECT_TRUE(try_write(index));
    EXPECT_THAT(grant_admissions(), IsEmpty());
    complete_write(index);
  }
  EXPECT_THAT(grant_admissions(), ElementsAre(0));
}

TEST_F(AdmissionQueueTest, SmallWriteDoesNotWaitForBulkWrites) { EXPECT_TRUE(try_write(3, 1)); }

TEST_F(AdmissionQueueTest, BulkWriteDoesNotWaitForSmallWrites) {
  while (try_write(3, 16)) {
  }
  complete_write(0);
  EXPECT_THAT(grant_admissions(), ElementsAre(2));
}

TEST_F(AdmissionQueueTest, StalledWaiterDelaysOthersOnlyUntilItsGrantExpires) {
  complete_write(0);
  EXPECT_THAT(grant_admissions(), ElementsAre(2));
  now_ = queue_->get_expiry_time();
  EXPECT_THAT(grant_admissions(), ElementsAre(1));
  now_ += kGrantTimeout;
  EXPECT_THAT(grant_admissions(), IsEmpty());
  EXPECT_TRUE(try_write(3));
  EXPECT_TRUE(try_write(2)) << "a slow waiter must not starve";
}

TEST_F(AdmissionQueueTest, WriteThatFindsNoFramesKeepsItsTurn) {
  complete_write(0);
  EXPECT_THAT(grant_admissions(), ElementsAre(2));
  FrameHolder holder(*participant_);
  for (FrameIndex index = 0; index < kExtentFrameCount; ++index) {
    std::ignore = holder.claim_frame(index);
  }
  EXPECT_FALSE(try_write(2));
  EXPECT_THAT(grant_admissions(), ElementsAre(2));
}

TEST_F(AdmissionQueueTest, SmallWritesPauseForAStarvedWrite) {
  using namespace std::chrono_literals;
  complete_write(0);
  FrameHolder holder(*participant_);
  for (FrameIndex index = 0; index < kExtentFrameCount; ++index) {
    std::ignore = holder.claim_frame(index);
  }
  const auto retry_for = [this](Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      EXPECT_THAT(grant_admissions(), ElementsAre(2));
      EXPECT_FALSE(try_write(2));
    }
  };
  const auto& requires_grant =
      shared_.header->log.requires_grant[static_cast<std::size_t>(WriteClass::kSmall)];
  retry_for(100ms);
  EXPECT_TRUE(requires_grant.load());
  retry_for(250ms);
  EXPECT_FALSE(requires_grant.load()) << "a write that never gets frames must not stop the others";
  retry_for(250ms);
  EXPECT_FALSE(try_write(3, 1));
  EXPECT_THAT(grant_admissions(), ElementsAre(2));
  now_ += 1s;
  EXPECT_THAT(grant_admissions(), ElementsAre(3, 1));
}

TEST_F(AdmissionQueueTest, SuccessorFindsTheWaiters) {
  complete_write(0);
  start_wal_writer();
  EXPECT_THAT(grant_admissions(), ElementsAre(1));
}

TEST_F(AdmissionQueueTest, WrongPageCountIsCorrected) {
  shared_.channels[0].completed_count.fetch_add(1);
  now_ += std::chrono::seconds(1);
  EXPECT_THAT(grant_admissions(), ElementsAre(2));
}

}  // namespace
}  // namespace pagepool
