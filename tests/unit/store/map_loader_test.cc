// A name in capitals is the rule of spec/store-format.md that the test fails without.

#include <set>

#include "unit/store/map_fixture.h"

namespace pagepool {
namespace {

class MapLoaderTest : public MapFixture {
 protected:
  static constexpr std::uint32_t kLeafCount = 8;
  static constexpr MapKey kLastLeafKey = (kLeafCount - 1) * kLeafPageCount;

  void SetUp() override {
    create_store({kLeafCount * kLeafPageCount});
    store_leaves(kLeafCount);
  }

  void run_loader_steps(int step_count) {
    store_->is_loader_running = true;
    for (int count = 0; count < step_count; ++count) store_->run_step();
    store_->is_loader_running = false;
  }
  void expect_loaded_pages() {
    load_all_leaves();
    EXPECT_TRUE(are_pages_expected(list_loaded_pages()));
  }
  void remove_faults() {
    choose_fault_ = [](const IoRequest&) { return IoFault::kNone; };
  }

  // Gives the reads that the loader has started until the first leaf's `fault`. Then a write-back
  // replaces that leaf and empties the journal, and its old segment is overwritten.
  void replace_leaf_during_read(IoFault fault) {
    write_page(1);
    commit_changes();
    restart_server();
    const StoreAddress address = find_leaf_address(0);
    std::set<std::uint64_t> tags;
    bool is_selecting = true;
    choose_fault_ = [&](const IoRequest& request) {
      if (is_selecting && is_read_of(request, address)) tags.insert(request.tag);
      return tags.contains(request.tag) ? fault : IoFault::kNone;
    };
    LoadedLeaves(get_shared()).request_leaf(0);
    run_loader_steps(5);
    is_selecting = false;
    EXPECT_GE(tags.size(), 2U);  // That of the request and that of the scan.
    store_->write_back_journal();
    flip_bit(get_store_path(), address + 100);
    remove_faults();
    for (int count = 0; count < 40; ++count) store_->run_step();
  }
};

TEST_F(MapLoaderTest, RequestedLeafDoesNotWaitForTheScan) {
  const StoreAddress address = find_leaf_address(0);
  choose_fault_ = [=](const IoRequest& request) {
    return is_read_of(request, address) ? IoFault::kHeld : IoFault::kNone;
  };
  LoadedLeaves(get_shared()).request_leaf(kLastLeafKey + 5);
  run_loader_steps(4);
  EXPECT_EQ(load_page_state(kLastLeafKey), expected_pages_.at(kLastLeafKey));
  EXPECT_EQ(load_page_state(0).version.lsn, kUnloadedLsn);
  remove_faults();
  expect_loaded_pages();
}

// JOURNAL_IN_LOAD
TEST_F(MapLoaderTest, CommitBetweenTheReadAndTheStoresIsIncluded) {
  choose_fault_ = [address = find_leaf_address(0)](const IoRequest& request) {
    return is_read_of(request, address) ? IoFault::kWithheld : IoFault::kNone;
  };
  run_loader_steps(5);
  write_page(0);
  write_page(1);
  commit_changes();
  remove_faults();
  expect_loaded_pages();
}

// JOURNALED_TRUNCATION
TEST_F(MapLoaderTest, SealedTruncationVoidsOnlyTheOlderPages) {
  resize_volume(0, kLeafPageCount + 1);
  commit_changes();
  resize_volume(0, kLeafCount * kLeafPageCount);
  write_page(kLastLeafKey + 1);
  commit_changes();
  restart_server();
  EXPECT_EQ(expected_pages_.size(), 4U);
  expect_loaded_pages();
}

// TRUNCATIONS_IN_LOAD, COMPARE_AND_SWAP_IN_LOAD, LOCATION_UNTIL_SEALED
TEST_F(MapLoaderTest, UnsealedChangesKeepTheirVersionsAndGetTheStoredLocations) {
  resize_volume(0, kLastLeafKey);
  write_page(0);
  const PageVersion version = load_page_state(0).version;
  load_all_leaves();
  EXPECT_EQ(load_page_state(0), (PageState{version, expected_pages_.at(0).location}));
  EXPECT_EQ(load_page_state(kLastLeafKey),
            (PageState{{}, expected_pages_.at(kLastLeafKey).location}));
}

// DIRECTORY_RECHECK
TEST_F(MapLoaderTest, LeafThatAWriteBackHasReplacedIsReadAgain) {
  replace_leaf_during_read(IoFault::kWithheld);
  expect_loaded_pages();
}

// DIRECTORY_RECHECK
TEST_F(MapLoaderTest, ReadOfAReusedSegmentIsNoDamage) {
  replace_leaf_during_read(IoFault::kHeld);
  expect_loaded_pages();
}

TEST_F(MapLoaderTest, UnreadableBlockDamagesOnlyItsLeaf) {
  choose_fault_ = [address = find_leaf_address(1024) + 4096](const IoRequest& request) {
    return is_read_of(request, address) ? IoFault::kError : IoFault::kNone;
  };
  expect_damaged_leaf(1024);
  expect_loaded_pages();
}

TEST_F(MapLoaderTest, LeafThatBecomesReadableIsRepairedExceptForNewerPages) {
  choose_fault_ = [address = find_leaf_address(1024)](const IoRequest& request) {
    return is_read_of(request, address) ? IoFault::kError : IoFault::kNone;
  };
  load_all_leaves();
  ASSERT_EQ(load_page_state(1024).version.lsn, kDamagedLsn);
  write_page(1025);
  commit_changes();
  write_page(1024);
  remove_faults();
  store_->is_loader_running = true;
  store_->run_until([&] { return load_page_state(1026).version.lsn != kDamagedLsn; });
  commit_changes();
  EXPECT_TRUE(are_pages_expected(list_loaded_pages()));
}

TEST_F(MapLoaderTest, SuccessorConfirmsDamageOnlyAfterAnotherRead) {
  const StoreAddress address = find_leaf_address(0);
  flip_bit(get_store_path(), address);
  load_all_leaves();
  store_->is_loader_running = true;
  for (const bool is_damaged : {true, false}) {
    if (!is_damaged) flip_bit(get_store_path(), address);
    store_->replace_checkpointer();
    LeafRepairer& repairer = store_->get_checkpointer().loader.get_repairer();
    EXPECT_FALSE(repairer.confirm_leaf(0));
    store_->run_until([&] { return repairer.confirm_leaf(0); });
    EXPECT_EQ(load_page_state(0), is_damaged ? PageState{{kDamagedLsn}} : expected_pages_.at(0));
  }
}

TEST_F(MapLoaderTest, FailureOfTheWholeDiskIsReportedAndIsNoDamage) {
  for (const int intact_read_count : {0, 1}) {
    restart_server();
    choose_fault_ = [count = intact_read_count](const IoRequest&) mutable {
      return count-- > 0 ? IoFault::kNone : IoFault::kError;
    };
    const LogState& log = get_shared().header->log;
    store_->is_loader_running = true;
    store_->run_until([&] { return log.failed_checkpoint_count.load() >= 2 || is_leaf_loaded(0); });
    EXPECT_EQ(log.checkpoint_errno.load(), EIO);
    remove_faults();
    expect_loaded_pages();
    EXPECT_EQ(log.checkpoint_errno.load(), 0);
  }
}

TEST_F(MapLoaderTest, WrongReadsAreRepeated) {
  choose_fault_ = [count = 0](const IoRequest& request) mutable {
    std::ranges::fill(request.buffer, std::byte{1});
    return ++count % 4 == 0 ? IoFault::kNone : IoFault::kDropped;
  };
  expect_loaded_pages();
}

TEST_F(MapLoaderTest, StuckReadIsRepeated) {
  choose_fault_ = [](const IoRequest& request) {
    return request.tag == 1 ? IoFault::kHeld : IoFault::kNone;
  };
  expect_loaded_pages();
}

using LargeMapLoaderTest = MapFixture;

TEST_F(LargeMapLoaderTest, SuccessorSkipsTheLoadedLeaves) {
  create_store({1000 * kLeafPageCount});
  store_leaves(1000);
  store_->is_loader_running = true;
  store_->run_until([&] { return is_leaf_loaded(600 * kLeafPageCount); });
  store_->replace_checkpointer();
  std::size_t read_bytes = 0;
  choose_fault_ = [&](const IoRequest& request) {
    read_bytes += request.buffer.size();
    return IoFault::kNone;
  };
  load_all_leaves();
  EXPECT_LE(read_bytes, 410 * kLeafSizeBytes);
  EXPECT_TRUE(are_pages_expected(list_loaded_pages()));
}

TEST_F(LargeMapLoaderTest, SparseVolumeIsLoadedInBoundedSteps) {
  constexpr std::uint32_t kPageCount = 50'000 * kLeafPageCount;
  create_store({kPageCount});
  write_page(kPageCount - 1);
  commit_changes();
  restart_server();
  store_->is_loader_running = true;
  store_->run_until([&] { return is_leaf_loaded(0); });
  EXPECT_FALSE(is_leaf_loaded(kPageCount / 2));
  load_all_leaves();
  EXPECT_EQ(load_page_state(kPageCount / 2), PageState());
  EXPECT_EQ(load_page_state(kPageCount - 1), expected_pages_.at(kPageCount - 1));
}

}  // namespace
}  // namespace pagepool
