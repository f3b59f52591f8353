#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "pool/location_table.h"
#include "support/map_store.h"
#include "support/temporary_directory.h"

namespace pagepool {

// What a FaultyEngine does to a request.
enum class IoFault : std::uint8_t {
  kNone,
  kError,
  kDropped,   // It reports success without a transfer.
  kHeld,      // It waits until the fault of the request changes.
  kWithheld,  // It takes effect, but its completion waits in the same way.
};

// Performs requests synchronously, except syncs.
class FaultyEngine : public IoEngine {
 public:
  using FaultFunction = std::function<IoFault(const IoRequest&)>;

  explicit FaultyEngine(const FaultFunction& choose_fault) : choose_fault_(choose_fault) {}

  void submit_requests() override {
    for (const IoRequest& request : std::exchange(queued_requests_, {}))
      pending_.push_back({request});
    std::erase_if(pending_, [this](Pending& pending) {
      const IoRequest& request = pending.request;
      const IoFault fault = request.buffer.empty() ? IoFault::kDropped : choose_fault_(request);
      if (fault == IoFault::kHeld) return false;
      if (fault == IoFault::kError) pending.completion = {request.tag, -EIO};
      if (fault == IoFault::kDropped)
        pending.completion = {request.tag, std::ssize(request.buffer)};
      if (!pending.completion) pending.completion = perform_request(request);
      if (fault != IoFault::kWithheld) add_local_completion(*pending.completion);
      return fault != IoFault::kWithheld;
    });
  }
  void reap_completions(std::vector<IoCompletion>& completions) override {
    take_local_completions(completions);
  }
  [[nodiscard]] int get_descriptor() const override { return -1; }

 private:
  struct Pending {
    IoRequest request;
    std::optional<IoCompletion> completion;
  };

  const FaultFunction& choose_fault_;
  std::vector<Pending> pending_;
};

// A MapStore with small segments, and a plain map that gets the same changes.
class MapFixture : public testing::Test {
 protected:
  // A segment has 256 KiB, or 21 leaves. All segments are in one file.
  static constexpr StoreGeometry kGeometry{4096, 32, 256};
  static constexpr std::uint64_t kJournalLimitBytes = 160 * kKiB;

  struct PageState {
    bool operator==(const PageState&) const = default;
    friend std::ostream& operator<<(std::ostream& stream, const PageState& state) {
      return stream << "lsn=" << state.version.lsn << " checksum=" << state.version.checksum
                    << " location=" << state.location.bits;
    }

    PageVersion version;
    RecordLocation location;
  };
  using PageMap = std::map<MapKey, PageState>;

  void create_store(std::vector<std::uint32_t> page_counts, StoreGeometry geometry = kGeometry) {
    store_.emplace(
        directory_.get_path(),
        MapStore::Options{geometry, 256, std::move(page_counts), kJournalLimitBytes, 4096,
                          [this] { return std::make_unique<FaultyEngine>(choose_fault_); }});
  }

  [[nodiscard]] const StoredMap& get_map() const { return store_->get_map(); }
  [[nodiscard]] const SharedState& get_shared() const { return store_->get_shared(); }
  [[nodiscard]] bool is_leaf_loaded(MapKey key) const {
    return LoadedLeaves(get_shared()).is_leaf_loaded(key);
  }

  // The next two do what the log does, and add their change to the next commit.
  void write_page(MapKey key) {
    const PageKey page_key{MapStore::kFirstVolumeId + get_key_volume_index(key),
                           get_key_page_number(key)};
    const PageVersion version{get_map().get_root().tail_lsn + random_() % 32,
                              static_cast<std::uint32_t>(random_())};
    const PageRecord record = PageTable(get_shared()).create_record(page_key);
    record.entry->store(PageEntry::make_stored(version.lsn));
    record.checksum->store(version.checksum);
    const StoreAddress address = kGeometry.get_address(1000) + random_() % kMiB * 8;
    unsealed_pages_[key] = {page_key, version, RecordLocation::make_location(address, 4096)};
  }
  void resize_volume(std::uint32_t index, std::uint32_t page_count) {
    const std::uint32_t old_count = get_map().get_tables().volumes.find_entry(index)->page_count;
    const std::uint32_t retained_count = std::min(old_count, page_count);
    auto& stored_page_count = get_shared().volumes[index].stored_page_count;
    stored_page_count.store(std::min(stored_page_count.load(), retained_count));
    for (std::uint32_t number = retained_count; number < old_count; ++number) {
      const PageRecord record = PageTable(get_shared()).find_record({index, number});
      if (record.entry != nullptr) record.entry->store({});
    }
    erase_pages(unsealed_pages_, {index, retained_count});
    changes_.volumes.put_entry(MapStore::make_volume(index, page_count));
    changes_.truncations.put_entry({index, retained_count});
  }

  void commit_changes() {
    JournalChanges changes = std::exchange(changes_, {});
    for (const MapTruncation& truncation : changes.truncations.get_entries())
      erase_pages(expected_pages_, truncation);
    for (const auto& [key, entry] : std::exchange(unsealed_pages_, {})) {
      changes.pages.push_back(entry);
      expected_pages_[key] = {entry.get_version(), entry.get_location()};
    }
    store_->commit_changes(changes);
  }

  // Stores `leaf_count` leaves of the first volume with two pages each, and starts anew.
  void store_leaves(std::uint32_t leaf_count) {
    for (MapKey key = 0; key < leaf_count * kLeafPageCount; key += kLeafPageCount / 2)
      write_page(key);
    commit_changes();
    store_->write_back_journal();
    restart_server();
  }
  void restart_server() {
    store_->start_server();
    store_->read_segments();
  }
  void load_all_leaves() {
    store_->is_loader_running = true;
    store_->run_until([&] { return store_->get_checkpointer().loader.is_finished(); });
    store_->is_loader_running = false;
  }

  [[nodiscard]] PageMap read_stored_pages() const {
    PageMap pages;
    require_value(
        read_leaves(store_->get_paths(), require_value(store_->read_map()), 0, kMapKeyEnd,
                    [&](const Leaf& leaf) -> Status {
                      for (std::uint32_t index = 0; index < kLeafPageCount; ++index) {
                        const PageState state{leaf.get_version(index), leaf.locations[index]};
                        if (state != PageState()) pages[leaf.first_key + index] = state;
                      }
                      return {};
                    }));
    return pages;
  }
  [[nodiscard]] PageState load_page_state(MapKey key) const {
    return {
        PageTable(get_shared()).load_version({get_key_volume_index(key), get_key_page_number(key)}),
        LocationTable(get_shared()).load_location(key)};
  }
  [[nodiscard]] PageMap list_loaded_pages() const {
    PageMap pages;
    for (const VolumeEntry& volume : get_map().get_tables().volumes.get_entries()) {
      for (std::uint32_t number = 0; number < volume.page_count; ++number) {
        const MapKey key = make_map_key(volume.get_key(), number);
        if (const PageState state = load_page_state(key); state != PageState()) pages[key] = state;
      }
    }
    return pages;
  }

  // Reports only the first difference.
  [[nodiscard]] testing::AssertionResult are_pages_expected(const PageMap& pages) const {
    const auto [actual, expected] = std::ranges::mismatch(pages, expected_pages_);
    if (actual == pages.end() && expected == expected_pages_.end())
      return testing::AssertionSuccess();
    testing::AssertionResult failure = testing::AssertionFailure();
    if (actual != pages.end()) failure << "key=" << actual->first << " has " << actual->second;
    if (expected != expected_pages_.end())
      failure << "; expected key=" << expected->first << " with " << expected->second;
    return failure;
  }
  void expect_damaged_leaf(MapKey leaf_key) {
    for (MapKey key = leaf_key; key < leaf_key + kLeafPageCount; ++key)
      expected_pages_[key] = {{kDamagedLsn}};
  }

  [[nodiscard]] std::string get_store_path() const { return store_->get_paths().get_store_path(0); }
  [[nodiscard]] std::vector<std::byte> read_bytes(StoreAddress address,
                                                  std::size_t size_bytes) const {
    std::vector<std::byte> bytes(size_bytes);
    require_value(
        require_value(File::open_path(get_store_path(), O_RDONLY)).read_at(address, bytes));
    return bytes;
  }
  [[nodiscard]] StoreAddress find_part_address(TableId table, std::uint64_t key = 0) const {
    return get_map().get_index().find_part(table, key).reference.address;
  }
  [[nodiscard]] StoreAddress find_leaf_address(MapKey leaf_key) const {
    const Part part = get_map().get_index().find_part(TableId::kDirectory, leaf_key);
    const auto bytes = read_bytes(part.reference.address, part.reference.get_size_bytes());
    return skip_entries_below(require_value(decode_part<DirectoryEntry>(part, bytes)), leaf_key)
        .front()
        .address;
  }
  void damage_both_copies(StoreAddress address) const {
    flip_bit(get_store_path(), address);
    flip_bit(get_store_path(), address + kGeometry.get_mirror_offset_bytes());
  }
  static bool is_read_of(const IoRequest& request, StoreAddress address) {
    return request.operation == IoOperation::kRead &&
           address - request.offset_bytes < request.buffer.size();
  }

  TemporaryDirectory directory_;
  FaultyEngine::FaultFunction choose_fault_ = [](const IoRequest&) { return IoFault::kNone; };
  std::optional<MapStore> store_;
  std::mt19937_64 random_{1};
  PageMap expected_pages_;
  JournalChanges changes_;

 private:
  template <typename Pages>
  static void erase_pages(Pages& pages, const MapTruncation& truncation) {
    pages.erase(pages.lower_bound(make_map_key(truncation.volume_index, truncation.page_count)),
                pages.lower_bound(make_map_key(truncation.volume_index + 1, 0)));
  }

  std::map<MapKey, RecordEntry> unsealed_pages_;
};

}  // namespace pagepool
