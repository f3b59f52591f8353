#include "pool/node_reclaimer.h"

#include <sys/time.h>

#include <atomic>
#include <csignal>
#include <functional>

#include "support/pool_fixture.h"

namespace pagepool {
namespace {

class NodeReclaimerTest : public PoolFixture {
 protected:
  static constexpr VolumeId kOtherVolumeId = kVolumeId + 1;

  NodeReclaimerTest() {
    config_.volume_capacity = 2;
    config_.page_table_node_capacity = 8192;
    create_pool(/*extent_count=*/1);
    reclaimer_.emplace(shared_);
  }

  void write_leaves(VolumeId volume_id, std::uint32_t leaf_count) {
    for (std::uint32_t index = 0; index < leaf_count; ++index) {
      ASSERT_TRUE(page_table_.restore_version({volume_id, index * kPagesPerLeaf}, {kFirstLsn}));
    }
  }

  // Removes the pages of write_leaves() from `page_count` on.
  void truncate_volume(VolumeId volume_id, std::uint32_t page_count) {
    for (PageKey key{volume_id, static_cast<std::uint32_t>(round_up(page_count, kPagesPerLeaf))};
         page_table_.find_record(key).entry != nullptr; key.page_number += kPagesPerLeaf) {
      page_table_.find_record(key).entry->store({});
    }
    while (!reclaimer_->unlink_nodes(volume_id, page_count)) {
    }
  }

  [[nodiscard]] std::uint32_t count_queued_nodes(int level) const {
    std::uint32_t node_count = 0;
    NodeQueue& queue = shared_.header->node_supply.queues[level];
    for (NodeIndex index = queue.head.load(); index != queue.tail.load(); ++node_count) {
      index = get_next_node(shared_, queue, index).load();
    }
    return node_count;
  }

  PageTable page_table_{shared_};
  std::optional<NodeReclaimer> reclaimer_;
};

TEST_F(NodeReclaimerTest, AnotherVolumeReusesTheNodesOfADeletedOne) {
  constexpr std::uint32_t kLeafCount = 5000;  // Over half of the capacity, and of several steps.
  for (const VolumeId volume_id : {kVolumeId, kOtherVolumeId, kVolumeId}) {
    write_leaves(volume_id, kLeafCount);
    EXPECT_EQ(page_table_.load_lsn({volume_id, 1}), kUnwrittenLsn);
    truncate_volume(volume_id, /*page_count=*/0);
  }
  // Six branches, and the node that stays in each queue.
  EXPECT_EQ(shared_.header->node_supply.last_claim.load().index, kLeafCount + 6 + kTreeLevelCount);
}

TEST_F(NodeReclaimerTest, TruncationKeepsTheLeafOfTheLastPage) {
  write_leaves(kVolumeId, /*leaf_count=*/1030);
  truncate_volume(kVolumeId, /*page_count=*/kPagesPerLeaf + 1);

  EXPECT_EQ(count_queued_nodes(/*level=*/0), 1028);
  EXPECT_EQ(count_queued_nodes(/*level=*/1), 1);
  EXPECT_EQ(count_queued_nodes(/*level=*/2), 0);
  EXPECT_EQ(page_table_.load_lsn({kVolumeId, 0}), kFirstLsn);
  EXPECT_EQ(page_table_.load_lsn({kVolumeId, kPagesPerLeaf}), kFirstLsn);
}

TEST_F(NodeReclaimerTest, RunningStepNeitherDelaysTheReuseNorChangesTheNextOwnersEntry) {
  write_leaves(kVolumeId, /*leaf_count=*/2);
  const ScopedStep step(*participant_);
  const ObservedRecord stale_record = page_table_.observe_record({kVolumeId, 0});
  truncate_volume(kVolumeId, /*page_count=*/0);
  ASSERT_TRUE(page_table_.restore_version({kOtherVolumeId, 0}, {kFirstLsn + 1}));

  EXPECT_EQ(page_table_.find_record({kOtherVolumeId, 0}).entry, stale_record.entry);
  EXPECT_FALSE(stale_record.entry->compare_and_swap(stale_record.value, PageEntry()));
}

TEST_F(NodeReclaimerTest, LookupThatOverlapsAReuseReturnsNoEntryOfAnotherVolume) {
  // A timer interrupts the lookups at random instructions, and swaps the two volumes' nodes.
  static std::atomic<int> swap_count;
  static std::function<void()> swap_nodes;
  swap_count = 0;
  swap_nodes = [this] {
    for (const VolumeId id : {kVolumeId, kOtherVolumeId}) truncate_volume(id, /*page_count=*/0);
    EXPECT_TRUE(page_table_.restore_version({kVolumeId, 0}, {kFirstLsn}));
    EXPECT_TRUE(page_table_.restore_version({kOtherVolumeId, 0}, {kFirstLsn + 1}));
    ++swap_count;
  };
  std::signal(SIGALRM, [](int) { swap_nodes(); });  // NOLINT(bugprone-signal-handler)
  int wrong_entry_count = 0;
  for (int round = 0; round < 500; ++round) {
    const itimerval timer{.it_value = {.tv_usec = 50}};
    ::setitimer(ITIMER_REAL, &timer, nullptr);
    while (swap_count == round) {
      wrong_entry_count += page_table_.load_entry({kVolumeId, 0}).get_lsn() > kFirstLsn ? 1 : 0;
    }
  }
  std::signal(SIGALRM, SIG_DFL);
  EXPECT_EQ(wrong_entry_count, 0);
}

TEST_F(NodeReclaimerTest, RollbackFreesTheRetiredFrameOfADeletedVolume) {
  access_page(/*page_number=*/0);
  const FrameIndex frame_index = find_frame(/*page_number=*/0).value();
  FrameHolder holder(*participant_);
  ASSERT_TRUE(holder.retire_frame(frame_index, std::nullopt));
  truncate_volume(kVolumeId, /*page_count=*/0);

  holder.restore_frame(frame_index);
  EXPECT_EQ(shared_.descriptors[frame_index].status.load().state, FrameState::kFree);
}

}  // namespace
}  // namespace pagepool
