// Compares the stored map with a plain one, under random commits, write-backs and starts.

#include "storage/map/segment_recount.h"
#include "unit/store/map_fixture.h"

namespace pagepool {
namespace {

class MapModelTest : public MapFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::uint32_t kMaxPageCount = 60 * kLeafPageCount;

  [[nodiscard]] const VolumeEntry& choose_volume() {
    const auto volumes = get_map().get_tables().volumes.get_entries();
    return volumes[random_() % volumes.size()];
  }

  void commit_random_changes() {
    VolumeEntry volume = choose_volume();
    for (int round = 0; round < 2; ++round) {
      for (std::uint64_t count = random_() % 150; count != 0 && volume.page_count != 0; --count)
        write_page(make_map_key(volume.get_key(), random_() % volume.page_count));
      if (round == 0 && random_() % 12 == 0) {
        volume.page_count = random_() % 4 == 0 ? 0 : random_() % kMaxPageCount;
        resize_volume(volume.get_key(), volume.page_count);
      }
    }
    const StoreRoot& root = get_map().get_root();
    changes_.slots.put_entry({kGeometry.get_slot_number(root.tail_lsn) + 2, root.sequence, 5, 1});
    if (random_() % 4 == 0) changes_.terms.put_entry({root.sequence, root.tail_lsn});
    if (random_() % 16 == 0) changes_.group.put_entry({{.term = root.sequence}});
    commit_changes();
  }

  // Overwrites each segment that a write-back has freed, and requests a leaf.
  void disturb_step() {
    const MapKey key = make_map_key(step_random_() % 4, step_random_() % kMaxPageCount);
    LoadedLeaves(get_shared()).request_leaf(key);
    store_->is_loader_running = step_random_() % 64 == 0;
    ASSERT_LE(get_map().get_root().get_journal_size_bytes(), kJournalLimitBytes + 12 * kKiB);
    for (const SegmentEntry& entry : store_->get_checkpointer().segments.get_entries()) {
      const bool is_used = entry.state != SegmentState::kFree;
      if (std::exchange(is_segment_used_[entry.segment], is_used) && !is_used) {
        const auto [file_index, offset_bytes] = locate_segment(entry.segment);
        overwrite_file(store_->get_paths().get_store_path(file_index), offset_bytes, garbage_);
        ++freed_count_;
      }
    }
  }
  [[nodiscard]] std::pair<std::uint32_t, std::uint64_t> locate_segment(
      SegmentNumber segment) const {
    const StoreGeometry& geometry = get_map().get_geometry();
    const StoreAddress address = geometry.get_address(segment);
    return {geometry.get_file_index(address), geometry.get_file_offset_bytes(address)};
  }

  void check_stored_map() {
    ASSERT_TRUE(are_pages_expected(read_stored_pages()));
    StoredMap map = require_value(store_->read_map());
    ASSERT_EQ(require_value(read_stored_map(store_->get_paths(), map.get_geometry(), map.get_root(),
                                            MapScope::kTables))
                  .get_tables(),
              map.get_tables());
    require_value(read_segment_table(store_->get_paths(), map));
    ASSERT_EQ(map.get_root(), get_map().get_root());
    ASSERT_EQ(map.get_index(), get_map().get_index());
    ASSERT_EQ(map.get_tables(), get_map().get_tables());

    const auto reader =
        require_value(BlockingReader::create(store_->get_paths(), map.get_geometry()));
    const Table<SegmentEntry> used_segments = require_value(list_used_segments(*reader, map));
    for (const SegmentEntry& entry : map.get_tables().segments.get_entries()) {
      const SegmentEntry* used = used_segments.find_entry(entry.segment);
      // Leaves that a step has replaced can stay until the cycle has passed their age.
      if (used == nullptr && entry.state == SegmentState::kLeaves) continue;
      ASSERT_EQ(entry.state, used != nullptr ? used->state : SegmentState::kFree)
          << "segment=" << entry.segment;
    }
  }

  std::map<SegmentNumber, bool> is_segment_used_;
  std::vector<std::byte> garbage_{kGeometry.get_segment_size_bytes(), std::byte{0x5a}};
  int freed_count_ = 0;
  std::mt19937_64 step_random_{1};  // The number of steps must not change the commits.
};

TEST_P(MapModelTest, StoredAndLoadedMapEqualAPlainMap) {
  random_.seed(GetParam());
  create_store({kMaxPageCount, 700, 0, kMaxPageCount / 2}, {4096, 32, /*file_segment_count=*/7});
  store_->after_step = [this] { disturb_step(); };
  for (int commit_count = 1; commit_count <= 150; ++commit_count) {
    commit_random_changes();
    if (random_() % 30 == 0) store_->replace_checkpointer();
    if (random_() % 15 == 0) {
      ASSERT_NO_FATAL_FAILURE(check_stored_map()) << "commit_count=" << commit_count;
      store_->run_until([&] { return store_->get_checkpointer().loader.is_finished(); });
      ASSERT_TRUE(are_pages_expected(list_loaded_pages())) << "commit_count=" << commit_count;
      restart_server();
    }
  }
  check_stored_map();
  EXPECT_GE(freed_count_, 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MapModelTest, testing::Range(1, 5));

}  // namespace
}  // namespace pagepool
