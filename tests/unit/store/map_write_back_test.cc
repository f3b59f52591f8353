// A name in capitals is the rule of spec/store-format.md that the test fails without.

#include "storage/encoding.h"
#include "unit/store/map_fixture.h"

namespace pagepool {
namespace {

class MapWriteBackTest : public MapFixture {
 protected:
  static bool is_leaf_write(const IoRequest& request) {
    return request.operation == IoOperation::kWrite &&
           load_record<std::uint32_t>(request.buffer) == Leaf::kMagic;
  }
  [[nodiscard]] std::uint64_t count_segments(SegmentState state) {
    return store_->get_checkpointer().segments.count_segments(state);
  }
  void write_random_pages(std::uint32_t page_count) {
    for (int count = 0; count < 100; ++count) write_page(random_() % page_count);
    commit_changes();
  }
  // Makes a step due, and returns once the write of its leaves is being held.
  void hold_leaf_write() {
    store_->is_write_back_running = false;
    while (store_->get_checkpointer().committer.get_journal_fill() < kCycleJournalFill)
      write_random_pages(kLeafPageCount);
    choose_fault_ = [this](const IoRequest& request) {
      is_write_held_ |= is_leaf_write(request);
      return is_leaf_write(request) && is_holding_ ? IoFault::kHeld : IoFault::kNone;
    };
    store_->is_write_back_running = true;
    store_->run_until([this] { return is_write_held_; });
  }
  void finish_step() {
    is_holding_ = false;
    store_->run_until([&] { return store_->get_checkpointer().write_back.is_idle(); });
  }

  bool is_holding_ = true;
  bool is_write_held_ = false;
};

// COVERED_SEQUENCE
TEST_F(MapWriteBackTest, RecordsThatAreCommittedDuringAStepStayInTheJournal) {
  create_store({kLeafPageCount});
  hold_leaf_write();
  write_random_pages(kLeafPageCount);
  finish_step();
  EXPECT_EQ(get_map().get_journal().get_records().size(), 1U);
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

// COVERED_SEQUENCE
TEST_F(MapWriteBackTest, OlderRecordDoesNotFreeASegmentThatAStepHasFilled) {
  create_store({2 * 21 * kLeafPageCount});
  write_random_pages(kLeafPageCount);
  for (const SegmentState state : {SegmentState::kData, SegmentState::kFree}) {
    changes_.segments.put_entry({1, state});
    commit_changes();
  }
  while (count_segments(SegmentState::kLeaves) == 0) {
    write_random_pages(kLeafPageCount);
    finish_step();
  }
  ASSERT_EQ(kGeometry.get_segment(find_leaf_address(0)), 1U);
  ASSERT_EQ(get_map().get_journal().get_records().front().sequence, 2U);
  restart_server();
  EXPECT_EQ(get_map().get_tables().segments.find_entry(1)->state, SegmentState::kLeaves);
}

// LEAF_OUT_OF_PLACE, FREE_AFTER_COMMIT
TEST_F(MapWriteBackTest, StoredMapIsIntactAfterEveryTransferOfACycle) {
  create_store({50 * kLeafPageCount});
  store_leaves(50);
  write_random_pages(50 * kLeafPageCount);
  std::uint64_t written_bytes = 0;
  int check_count = 0;
  store_->after_step = [&] {
    const StoreState& state = get_shared().header->store;
    if (state.recorded_root.load().sequence != state.applied_sequence.load() ||
        std::exchange(written_bytes, state.space.written_bytes.load()) == written_bytes)
      return;
    EXPECT_TRUE(are_pages_expected(read_stored_pages()));
    ++check_count;
  };
  store_->write_back_journal();
  store_->after_step = {};
  EXPECT_GE(check_count, 6);
}

// LEAF_READ_BACK
TEST_F(MapWriteBackTest, DroppedAndFailedWritesAreRepeatedInAnotherSegment) {
  create_store({4 * kLeafPageCount});
  store_leaves(4);
  for (const IoFault fault : {IoFault::kDropped, IoFault::kError}) {
    // A step has one write of leaves, and two of the tables.
    for (int faulty_index = 0; faulty_index < 3; ++faulty_index) {
      write_random_pages(4 * kLeafPageCount);
      std::optional<SegmentNumber> faulty_segment;
      choose_fault_ = [&, index = 0](const IoRequest& request) mutable {
        if (request.operation != IoOperation::kWrite || index++ != faulty_index)
          return IoFault::kNone;
        faulty_segment = kGeometry.get_segment(request.offset_bytes);
        return fault;
      };
      store_->write_back_journal();
      EXPECT_NE(kGeometry.get_segment(faulty_index == 0 ? find_leaf_address(0)
                                                        : get_map().get_root().index_address),
                faulty_segment.value());
      EXPECT_TRUE(are_pages_expected(read_stored_pages()));
      EXPECT_EQ(store_->get_checkpointer().segments.count_free_segments(), 254U);
      choose_fault_ = [](const IoRequest&) { return IoFault::kNone; };
    }
  }
}

// CHECKPOINTER_LOCK
TEST_F(MapWriteBackTest, LateWriteOfLeavesDestroysNothing) {
  create_store({4 * kLeafPageCount});
  store_leaves(4);
  std::optional<std::uint64_t> stuck_tag;
  choose_fault_ = [&](const IoRequest& request) {
    if (is_leaf_write(request) && !stuck_tag) stuck_tag = request.tag;
    return request.tag == stuck_tag && is_holding_ ? IoFault::kHeld : IoFault::kNone;
  };
  for (int cycle_count = 0; cycle_count < 3; ++cycle_count) {
    write_random_pages(4 * kLeafPageCount);
    store_->write_back_journal();
  }
  is_holding_ = false;
  store_->run_step();
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapWriteBackTest, UnreadableDiskStoresNoDamage) {
  create_store({4 * kLeafPageCount});
  store_leaves(4);
  write_random_pages(kLeafPageCount);
  choose_fault_ = [this, is_first = true](const IoRequest&) mutable {
    const bool has_recovered = get_shared().header->log.failed_checkpoint_count.load() >= 2;
    return std::exchange(is_first, false) || has_recovered ? IoFault::kNone : IoFault::kError;
  };
  store_->write_back_journal();
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapWriteBackTest, DamagedLeafThatIsLoadedIsWrittenFromMemory) {
  create_store({2 * kLeafPageCount});
  store_leaves(2);
  load_all_leaves();
  write_page(1);
  commit_changes();
  flip_bit(get_store_path(), find_leaf_address(0));
  flip_bit(get_store_path(), find_leaf_address(kLeafPageCount));

  // Memory lacks the stored versions of these two.
  write_page(0);
  resize_volume(0, kLeafPageCount + 1);
  store_->write_back_journal();
  expected_pages_[0] = expected_pages_[kLeafPageCount * 3 / 2] = {{kDamagedLsn}};
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
  commit_changes();
  EXPECT_EQ(expected_pages_.size(), 4U);
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapWriteBackTest, DamagedLeafThatIsUnloadedStaysDamaged) {
  create_store({2 * kLeafPageCount});
  store_leaves(2);
  flip_bit(get_store_path(), find_leaf_address(0));
  expect_damaged_leaf(0);
  write_page(1);
  commit_changes();
  store_->write_back_journal();
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapWriteBackTest, DamagedPartIsNotSplitButWrittenWholeFromMemory) {
  create_store({0, 21 * kLeafPageCount});
  for (std::uint32_t index = 0; index < 21; ++index) write_page(make_map_key(1, index * 512));
  commit_changes();
  store_->write_back_journal();
  resize_volume(0, 10 * kLeafPageCount);  // The first step now ends within the part.
  commit_changes();
  load_all_leaves();
  damage_both_copies(find_part_address(TableId::kDirectory));
  store_->write_back_journal();
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapWriteBackTest, StepWithManyLeavesFormsSeveralParts) {
  create_store({16 * 630 * kLeafPageCount});
  store_leaves(600);
  const auto parts = get_map().get_index().get_references(TableId::kDirectory);
  ASSERT_EQ(parts.size(), 17U);
  EXPECT_EQ(parts[0].entry_count, 512U);
  EXPECT_EQ(parts[1].entry_count, 88U);
  EXPECT_EQ(count_segments(SegmentState::kLeaves), 29U);
  EXPECT_TRUE(are_pages_expected(read_stored_pages()));
}

TEST_F(MapWriteBackTest, StepsAreSpreadOverTheJournalAndStayWithinTheBudget) {
  constexpr std::uint32_t kPageCount = 4 * 21 * kLeafPageCount;
  create_store({kPageCount});
  const StoreShares& shares = store_->get_checkpointer().segments.get_shares();
  store_->after_step = [&] {
    ASSERT_LE(256 - store_->get_checkpointer().segments.count_free_segments() -
                  count_segments(SegmentState::kJournal),
              shares.metadata_count - shares.journal_count);
  };
  std::vector<int> step_times;
  for (int commit_count = 1; commit_count <= 110; ++commit_count) {
    write_random_pages(kPageCount);
    EXPECT_LT(store_->get_checkpointer().committer.get_journal_fill(), 0.95);
    const std::uint64_t sequence = get_map().get_root().sequence;
    finish_step();
    if (get_map().get_root().sequence != sequence) step_times.push_back(commit_count);
  }
  store_->after_step = {};
  // The limit is 40 records, so each of the four steps is due after 8.75.
  ASSERT_GE(step_times.size(), 12U);
  EXPECT_LE(step_times.size(), 13U);
  for (std::size_t index = 1; index < step_times.size(); ++index)
    EXPECT_NEAR(step_times[index] - step_times[index - 1], 8.75, 1);
}

TEST_F(MapWriteBackTest, StartNeedsOnlyTheJournalSinceTheLastStep) {
  constexpr std::uint32_t kPageCount = 4 * 21 * kLeafPageCount;
  create_store({kPageCount});
  for (int count = 0; count < 75; ++count) {
    write_random_pages(kPageCount);
    finish_step();
  }
  resize_volume(0, 5);
  commit_changes();
  const StoreRoot& root = get_map().get_root();
  ASSERT_GE(root.extent_count, 2U);
  damage_both_copies(kGeometry.get_address(root.extents[0].segment, root.extents[0].begin_bytes));
  EXPECT_FALSE(store_->read_map());
  EXPECT_EQ(require_value(read_stored_map(store_->get_paths(), kGeometry, root, MapScope::kTables))
                .get_tables()
                .volumes,
            get_map().get_tables().volumes);
}

TEST_F(MapWriteBackTest, DeletedVolumeReturnsTheSegmentsOfItsLeavesWithoutOtherWrites) {
  create_store({600 * kLeafPageCount});
  store_leaves(600);
  resize_volume(0, 0);
  commit_changes();
  finish_step();
  store_->run_step();
  finish_step();
  EXPECT_EQ(count_segments(SegmentState::kLeaves), 0U);
  EXPECT_EQ(get_map().get_index().get_references(TableId::kDirectory).size(), 1U);
}

}  // namespace
}  // namespace pagepool
