#include <gmock/gmock.h>

#include "access/page_writer.h"
#include "pool/deferred_pages.h"
#include "pool/volume_table.h"
#include "support/access_trap.h"
#include "support/pool_fixture.h"
#include "wal/ordering_list_owner.h"

namespace pagepool {
namespace {

// No wal_writer runs, so only the list can give a write its version.
class OrderingListTest : public PoolFixture {
 protected:
  static constexpr Lsn kListLsn = 100;

  void SetUp() override {
    create_pool(1);
    shared_.header->used_channel_count.store(4);
    VolumeTable(shared_).publish_volume({kVolumeId, 1 << 20, "main"});
    ASSERT_NE(PageTable(shared_).create_record({kVolumeId, 0}).entry, nullptr);
    owner_.emplace(shared_).open_list(kListLsn, /*page_capacity=*/4);
  }

  // Returns the write's version, or 0 if it waits for the wal_writer.
  Lsn write_pages(ChannelIndex index, const std::vector<std::uint32_t>& page_numbers,
                  Lsn expected_version = kAnyVersion, Lsn dependency_lsn = kAnyVersion) {
    const std::vector<std::byte> bytes(config_.page_size_bytes);
    std::vector<PageWrite> pages;
    pages.reserve(page_numbers.size());
    for (const std::uint32_t page_number : page_numbers)
      pages.push_back({{kVolumeId, page_number}, bytes.data(), expected_version});
    const ScopedStep step(*participant_);
    const Waker waker(shared_, {-1, -1, -1});
    Channel& channel = shared_.channels[index];
    EXPECT_EQ(PageWriter(*participant_, waker)
                  .submit_write(index, 0, pages, 0, 0, {true, dependency_lsn}),
              SubmitStatus::kSubmitted);
    return channel.get_early_version(channel.submitted_count.load() - 1).load();
  }

  [[nodiscard]] Lsn find_version(std::uint32_t page_number, Lsn end_lsn = kAnyVersion) const {
    const auto page = DeferredPages(shared_).find_page({kVolumeId, page_number}, end_lsn);
    return page ? page->lsn : kUnwrittenLsn;
  }

  std::optional<OrderingListOwner> owner_;
};

TEST_F(OrderingListTest, WritesAreOrderedAndVisibleUpToTheCapacity) {
  EXPECT_EQ(write_pages(0, {1, 2}), kListLsn);
  EXPECT_EQ(write_pages(1, {2}), kListLsn + 2);
  EXPECT_EQ(write_pages(2, {3, 4}), 0);
  EXPECT_EQ(write_pages(0, {5}), kListLsn + 3);
  EXPECT_EQ(find_version(1), kListLsn);
  EXPECT_EQ(find_version(2), kListLsn + 2);
  EXPECT_EQ(find_version(2, /*end_lsn=*/kListLsn + 2), kListLsn + 1);
  EXPECT_EQ(find_version(3), kUnwrittenLsn);
  using testing::FieldsAre;
  EXPECT_THAT(owner_->close_list(),
              testing::ElementsAre(FieldsAre(0, kListLsn), FieldsAre(1, kListLsn + 2),
                                   FieldsAre(0, kListLsn + 3)));
}

TEST_F(OrderingListTest, WriteThatMayFailWaitsForTheWalWriter) {
  shared_.header->deferred.discarded_lsn.store(50);
  EXPECT_EQ(write_pages(0, {1}, /*expected_version=*/kUnwrittenLsn), 0);
  EXPECT_EQ(write_pages(1, {1}, kAnyVersion, /*dependency_lsn=*/49), 0);
  EXPECT_EQ(write_pages(2, {1, 1 << 20}), 0);  // Past the end of the volume.
  EXPECT_EQ(write_pages(3, {1, 1 << 19}), 0);  // Without a page table leaf.
  EXPECT_EQ(write_pages(0, {2}), 0);           // Behind a write that is not ordered.
  EXPECT_TRUE(owner_->close_list().empty());
}

TEST_F(OrderingListTest, ClosedListStaysVisibleAndAcceptsNothing) {
  EXPECT_EQ(write_pages(0, {1}), kListLsn);
  EXPECT_EQ(owner_->close_list().size(), 1);
  EXPECT_EQ(write_pages(1, {2}), 0);
  EXPECT_EQ(find_version(1), kListLsn);
  EXPECT_EQ(OrderingListOwner(shared_).close_list().size(), 1);
}

TEST_F(OrderingListTest, ReaderDiscardsWhatItCopiesAfterTheListIsCleared) {
  EXPECT_EQ(write_pages(0, {1}), kListLsn);
  const AccessTrap trap(&shared_.header->deferred.list_lsn, [this] {
    EXPECT_EQ(owner_->close_list().size(), 1);
    owner_->clear_list();  // The write can now complete, and its frame can be reused.
  });
  EXPECT_FALSE(OrderingList(shared_).find_page({kVolumeId, 1}, kAnyVersion));
  EXPECT_TRUE(trap.has_fired());
}

}  // namespace
}  // namespace pagepool
