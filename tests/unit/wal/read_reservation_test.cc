#include <gmock/gmock.h>

#include <thread>

#include "pool/volume_table.h"
#include "support/pool_fixture.h"
#include "wal/batch_builder.h"
#include "wal/batch_record.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Channel 0 has had a conflict on page 0 and reserves it. Channel 1 then writes that page.
class ReadReservationTest : public PoolFixture {
 protected:
  void SetUp() override {
    create_pool(1);
    shared_.header->used_channel_count.store(3);
    VolumeTable(shared_).publish_volume({kVolumeId, 8, "main"});
    builder_.emplace(shared_);
    shared_.channels[0].requests_reservation = true;
    shared_.channels[0].conditions[0] = {{kVolumeId, 0}, kFirstLsn};
    submit_write(0, /*page_number=*/1, /*condition_count=*/1);
    submit_write(1, /*page_number=*/0);
    submit_write(2, /*page_number=*/2);
    EXPECT_THAT(accept_writes(), ElementsAre(2));
  }

  void submit_write(ChannelIndex index, std::uint32_t page_number,
                    std::uint32_t condition_count = 0) {
    Channel& channel = shared_.channels[index];
    channel.pages[0] = {.key = {kVolumeId, page_number}, .expected_version = kAnyVersion};
    channel.get_write(channel.submitted_count.fetch_add(1)) = {.page_count = 1,
                                                               .condition_count = condition_count};
    notify_service(shared_, Waker(shared_, {-1, -1, -1}), ServiceId::kWalWriter, index);
  }

  // Forms a batch, and returns the channels of its accepted writes.
  std::vector<ChannelIndex> accept_writes() {
    BatchRecord batch{.lsn = 2 * kFirstLsn, .next_lsn = 2 * kFirstLsn};
    if (builder_->poll_next_write() != 0) builder_->fill_batch(batch, kAnyVersion, {});
    std::vector<ChannelIndex> indexes;
    for (const BatchedWrite& write : get_writes(batch)) {
      if (write.result.code == ErrorCode::kOk) indexes.push_back(write.channel_index);
    }
    return indexes;
  }

  std::optional<BatchBuilder> builder_;
};

TEST_F(ReadReservationTest, NextAttemptPrecedesTheBlockedWrite) {
  shared_.channels[0].completed_count.store(1);
  shared_.channels[0].conditions[0].version = kUnwrittenLsn;
  submit_write(0, /*page_number=*/1, /*condition_count=*/1);
  EXPECT_THAT(accept_writes(), ElementsAre(0, 1));
}

TEST_F(ReadReservationTest, TimeoutStartsWhenTheHolderHasItsResult) {
  std::this_thread::sleep_for(std::chrono::milliseconds(25));
  EXPECT_THAT(accept_writes(), IsEmpty());
  shared_.channels[0].completed_count.store(1);
  EXPECT_THAT(accept_writes(), IsEmpty());
  std::this_thread::sleep_for(std::chrono::milliseconds(25));
  EXPECT_THAT(accept_writes(), ElementsAre(1));
}

}  // namespace
}  // namespace pagepool
