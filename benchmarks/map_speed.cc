// Times the stored map of one volume with a full journal: a start, requested leaves, the loader and
// write-back. Only the first LEAF_COUNT leaves are stored, so that a small disk suffices; a start
// and a requested leaf read no other. It needs 0.6 GiB of disk, 25 KiB per stored leaf, and
// 0.2 GiB per TB.
//
//   map_speed NEW_DIRECTORY VOLUME_GB LEAF_COUNT

#include <filesystem>
#include <random>

#include "support/map_store.h"

namespace pagepool {
namespace {

constexpr StoreGeometry kGeometry = StoreGeometry::make_default(8192);
constexpr int kRunCount = 3;

double measure_seconds(const std::function<void()>& function) {
  const TimePoint start_time = get_time();
  function();
  return std::chrono::duration<double>(get_time() - start_time).count();
}

void commit_pages(MapStore& store, std::size_t count, const std::function<MapKey()>& choose_key) {
  JournalChanges changes;
  const Lsn lsn = store.get_map().get_root().tail_lsn;
  for (std::size_t index = 0; index < count; ++index) {
    changes.pages.emplace_back(PageKey{MapStore::kFirstVolumeId, get_key_page_number(choose_key())},
                               PageVersion{lsn, 1}, RecordLocation::make_location(kTiB, 8192));
  }
  sort_record_entries(changes.pages);
  store.commit_changes(changes);
}

void run_benchmark(const std::string& directory, std::uint32_t page_count,
                   std::uint32_t leaf_count) {
  const std::uint32_t stored_page_count = std::min(leaf_count * kLeafPageCount, page_count);
  const double stored_leaf_count = 1.0 * stored_page_count / kLeafPageCount;
  MapStore store(directory, {.geometry = kGeometry,
                             .segment_count = std::max(page_count / 2048 * 135 / 100, 256U),
                             .page_counts = {page_count},
                             .node_capacity = 1U << 22});
  store.is_write_back_running = false;
  for (MapKey key = 0; key + 65'536 <= stored_page_count;) {
    commit_pages(store, 65'536, [&] { return key++; });
    if (store.get_checkpointer().committer.get_journal_fill() > 0.9) store.write_back_journal();
  }
  store.write_back_journal();
  for (int run = 0; run < kRunCount; ++run) {
    commit_pages(store, 1, [] { return 0; });
    const double seconds = measure_seconds([&] { store.write_back_journal(); });
    fmt::print("write-back with an empty journal: {:.0f} leaves/s\n", stored_leaf_count / seconds);
  }

  std::mt19937_64 random(1);
  const auto fill_journal = [&](double fill) {
    while (store.get_checkpointer().committer.get_journal_fill() < fill)
      commit_pages(store, 2048, [&] { return random() % page_count; });
  };
  // As in the steady state, one step has run within the last eighth of the journal.
  fill_journal(kCycleJournalFill);
  store.is_write_back_running = true;
  const std::uint64_t sequence = store.get_map().get_root().sequence;
  const double step_seconds = measure_seconds(
      [&] { store.run_until([&] { return store.get_map().get_root().sequence != sequence; }); });
  store.is_write_back_running = false;
  fmt::print("one step with a full journal: {:.2f} s\n", step_seconds);
  fill_journal(1);
  fmt::print("journal: {} records, {}\n", store.get_map().get_journal().get_records().size(),
             format_size(store.get_map().get_root().get_journal_size_bytes()));

  store.is_loader_running = true;
  const LoadedLeaves leaves(store.get_shared());
  const auto load_leaves = [&](int count) {
    std::vector<MapKey> keys(count);
    for (MapKey& key : keys) key = stored_page_count - 1 - random() % (stored_page_count / 2);
    store.run_until([&] {
      std::erase_if(keys, [&](MapKey key) { return leaves.is_leaf_loaded(key); });
      for (const MapKey key : keys) leaves.request_leaf(key);
      return keys.empty();
    });
  };
  for (int run = 0; run < kRunCount; ++run) {
    const double start_seconds = measure_seconds([&] {
      require_value(read_stored_map(store.get_paths(), kGeometry, store.get_map().get_root(),
                                    MapScope::kTables));
    });
    const double read_seconds = measure_seconds([&] { require_value(store.read_map()); });
    store.start_server();
    const double first_seconds = measure_seconds([&] { load_leaves(1); });
    const double table_seconds = measure_seconds([&] { store.read_segments(); });
    const double burst_seconds = measure_seconds([&] { load_leaves(1500); });
    store.start_server();
    const double scan_seconds = measure_seconds(
        [&] { store.run_until([&] { return leaves.is_leaf_loaded(stored_page_count - 1); }); });
    fmt::print(
        "start {:.0f} ms, read the map {:.0f} ms, first leaf {:.1f} ms, segment table {:.0f} ms, "
        "1,500 requested "
        "leaves {:.0f} ms, loader {:.0f} leaves/s\n",
        start_seconds * 1e3, read_seconds * 1e3, first_seconds * 1e3, table_seconds * 1e3,
        burst_seconds * 1e3, stored_leaf_count / scan_seconds);
  }
}

}  // namespace
}  // namespace pagepool

int main(int argument_count, char** arguments) {
  if (argument_count != 4 || !std::filesystem::create_directory(arguments[1])) {
    fmt::print(stderr, "usage: map_speed NEW_DIRECTORY VOLUME_GB LEAF_COUNT\n");
    return 2;
  }
  pagepool::run_benchmark(arguments[1], std::stoull(arguments[2]) * 1'000'000'000 / 8192,
                          std::stoul(arguments[3]));
  std::filesystem::remove_all(arguments[1]);
  return 0;
}
