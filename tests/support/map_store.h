#pragma once

#include <sys/mman.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "pool/page_table.h"
#include "pool/volume_table.h"
#include "registry/slots.h"
#include "resize/initial_pool.h"
#include "storage/map/initial_map.h"
#include "storage/map/map_reader.h"
#include "storage/root_file.h"
#include "store/map_loader.h"
#include "store/map_write_back.h"
#include "support/file_contents.h"

namespace pagepool {

// The map of a store with its committer, its loader and its write-back, in one thread. There is no
// log and no record: the caller forms the commits. The store's file is sparse.
class MapStore {
 public:
  static constexpr InstanceId kInstanceId = {7};
  static constexpr VolumeId kFirstVolumeId = 1U << kVolumeIndexBitCount;

  struct Options {
    StoreGeometry geometry;
    std::uint32_t segment_count = 0;
    std::vector<std::uint32_t> page_counts;  // By volume index.
    std::uint64_t max_journal_bytes = UINT64_MAX;
    std::uint32_t node_capacity = 4096;
    std::function<std::unique_ptr<IoEngine>()> create_engine = [] {
      return require_value(create_io_engine(IoBackend::kAuto, /*queue_depth=*/64));
    };
  };

  // What a kill of the checkpointer loses.
  struct Checkpointer {
    explicit Checkpointer(MapStore& store, StoredMap stored_map)
        : map(std::move(stored_map)),
          io({store.paths_, map.get_geometry()}, store.options_.create_engine(),
             store.shared_.header->store.space),
          segments(io.get_files()),
          failures(*store.shared_.header),
          context{*store.participant_,
                  store.shared_,
                  *store.waker_,
                  store.paths_,
                  io,
                  map,
                  segments,
                  failures} {}

    StoredMap map;
    SegmentIo io;
    SegmentAllocator segments;
    JobFailures failures;
    StoreContext context;
    StoreCommitter committer{context};
    MapLoader loader{context};
    MapWriteBack write_back{context, committer};
  };

  MapStore(const std::string& directory, Options options)
      : options_(std::move(options)), paths_{directory, directory} {
    set_log_descriptor(STDERR_FILENO);
    require_value(create_directory(paths_.get_volume_directory()));
    const StoreGeometry& geometry = options_.geometry;
    create_sparse_file(paths_.get_manifest_path(), 2 * kMiB);
    for (std::uint32_t index = 0; index * geometry.file_segment_count < options_.segment_count;
         ++index) {
      create_sparse_file(paths_.get_store_path(index),
                         geometry.get_address(geometry.file_segment_count));
    }
    StoreTables tables;
    for (SegmentNumber segment = 0; segment < options_.segment_count; ++segment)
      tables.segments.put_entry({segment, SegmentState::kFree});
    for (std::uint32_t index = 0; index < options_.page_counts.size(); ++index)
      tables.volumes.put_entry(make_volume(index, options_.page_counts[index]));
    const StoreRoot root{.sequence = 1,
                         .instance_id = kInstanceId,
                         .tail_lsn = kFirstLsn,
                         .segment_count = options_.segment_count};
    const StoredMap map = require_value(write_initial_map(paths_, geometry, root, tables));
    require_value(verify_root(paths_.get_manifest_path(), map.get_root()));
    start_server();
    read_segments();
  }
  MapStore(const MapStore&) = delete;
  ~MapStore() {
    after_step = {};
    stop_server();
  }

  static VolumeEntry make_volume(std::uint32_t index, std::uint32_t page_count) {
    return {kFirstVolumeId + index, VolumeState::kLive, page_count, 0,
            VolumeName(std::to_string(index))};
  }

  [[nodiscard]] const DataPaths& get_paths() const { return paths_; }
  [[nodiscard]] const SharedState& get_shared() const { return shared_; }
  [[nodiscard]] Checkpointer& get_checkpointer() { return *checkpointer_; }
  [[nodiscard]] const StoredMap& get_map() const { return checkpointer_->map; }

  // Reads the map from the disk, without the segment table.
  [[nodiscard]] Result<StoredMap> read_map() const {
    PAGEPOOL_ASSIGN(const StoreRoot root, read_root(paths_.get_manifest_path(), kInstanceId));
    return read_stored_map(paths_, options_.geometry, root);
  }

  // Discards all memory. No leaf is loaded afterwards, and read_segments() must precede a commit.
  void start_server() {
    stop_server();
    StoredMap map = require_value(read_map());
    create_shared_memory(map);
    checkpointer_.emplace(*this, std::move(map));
  }
  // As a kill of the checkpointer.
  void replace_checkpointer() {
    finish_commit();
    checkpointer_.reset();
    checkpointer_.emplace(*this, require_value(read_map()));
    read_segments();
  }
  void read_segments() {
    require_value(read_segment_table(paths_, checkpointer_->map));
    checkpointer_->segments.apply_entries(get_map().get_tables().segments.get_entries());
    update_shares();
  }

  void run_step() {
    const ScopedStep step(*participant_);
    Checkpointer& role = *checkpointer_;
    role.io.process_completions();
    role.segments.check_locked_segments();
    role.committer.run_step();
    if (is_loader_running) role.loader.run_step();
    if (is_write_back_running && role.map.has_segment_table()) role.write_back.run_step();
    role.io.submit_transfers();
    if (after_step) after_step();
  }
  void run_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = get_time() + std::chrono::minutes(5);
    while (!is_done()) {
      PAGEPOOL_CHECK(get_time() < deadline, "timeout at sequence={}",
                     get_map().get_root().sequence);
      run_step();
    }
  }

  // Commits `changes` as the sealing of one slot.
  void commit_changes(const JournalChanges& changes) {
    bool is_done = false;
    checkpointer_->committer.request_commit(
        [&](Commit& commit) {
          commit.changes = changes;
          commit.root.retained_lsn = commit.root.tail_lsn;
          commit.root.tail_lsn += options_.geometry.slot_block_count;
        },
        [&] { is_done = true; });
    run_until([&] { return is_done; });
    if (!changes.volumes.get_entries().empty()) update_shares();
  }

  // Makes write-back merge the whole journal.
  void write_back_journal() {
    StoreShares shares = checkpointer_->segments.get_shares();
    shares.metadata_count = 0;
    checkpointer_->segments.set_shares(shares);
    const bool was_running = std::exchange(is_write_back_running, true);
    run_until([&] {
      return get_map().get_journal().get_records().empty() && checkpointer_->write_back.is_idle();
    });
    is_write_back_running = was_running;
    update_shares();
  }

  bool is_loader_running = false;
  bool is_write_back_running = true;
  std::function<void()> after_step;

 private:
  struct RetainedWaker {
    explicit RetainedWaker(const SharedState& state) : shared(state) {}
    SharedState shared;
    Waker waker{shared, ServiceDescriptors{}};
  };

  static void create_sparse_file(const std::string& path, std::uint64_t size_bytes) {
    require_value(require_value(File::open_path(path, O_RDWR | O_CREAT)).set_size(size_bytes));
  }

  static std::span<std::byte> map_memory(std::size_t size_bytes) {
    void* address = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    PAGEPOOL_CHECK(address != MAP_FAILED, "mmap(size_bytes={}): errno={}", size_bytes, errno);
    return {static_cast<std::byte*>(address), size_bytes};
  }

  void create_shared_memory(const StoredMap& map) {
    const std::span<const VolumeEntry> volumes = map.get_tables().volumes.get_entries();
    InstanceConfig config{.page_size_bytes = options_.geometry.page_size_bytes,
                          .log_block_count = 4 * options_.geometry.slot_block_count,
                          .geometry = options_.geometry,
                          .max_extent_count = 1,
                          .pool_backing = PageBacking::kSmallPages,
                          .metadata_backing = PageBacking::kSmallPages,
                          .extent_size_bytes = 2 * kMiB,
                          .slot_capacity = 8,
                          .channel_capacity = 4,
                          .volume_capacity = static_cast<std::uint32_t>(volumes.size()),
                          .page_table_node_capacity = options_.node_capacity};
    config.features.add_feature(TestFeature::kSegments);
    control_range_ = map_memory(SharedState::compute_size(config));
    pool_range_ = map_memory(config.get_pool_range_bytes(1));
    shared_ = SharedState::initialize(control_range_, config);
    require_value(create_initial_pool(shared_, pool_range_, {1, 1}));
    mapping_.emplace(shared_, pool_range_);
    participant_.emplace(shared_, *mapping_,
                         *reserve_slot(shared_, Role::kAttached, ::getpid(), -1));
    // The thread that has written a root can use the waker after the checkpointer has ended.
    static auto& wakers = *new std::deque<RetainedWaker>;
    waker_ = &wakers.emplace_back(shared_).waker;

    std::uint64_t leaf_count = 0;
    for (const VolumeEntry& volume : volumes) {
      VolumeTable(shared_).publish_record(volume.make_record());
      VolumeSlot& slot = shared_.volumes[volume.get_key()];
      slot.stored_page_count.store(volume.page_count);
      slot.stored_leaf_count = divide_rounding_up(volume.page_count, kLeafPageCount);
      slot.first_leaf_state_index = std::exchange(leaf_count, leaf_count + slot.stored_leaf_count);
    }
    shared_.header->log.tail_lsn.store(map.get_root().tail_lsn);
    shared_.header->store.recorded_root.store(map.get_root());
    shared_.header->store.applied_sequence.store(map.get_root().sequence);
  }

  static StoreContents count_contents(const StoredMap& map) {
    StoreContents contents;
    for (const VolumeEntry& volume : map.get_tables().volumes.get_entries())
      contents.add_volume(volume.page_count);
    return contents;
  }

  void update_shares() {
    StoreShares shares = compute_store_shares({options_.geometry}, count_contents(get_map()));
    shares.journal_limit_bytes = std::min(shares.journal_limit_bytes, options_.max_journal_bytes);
    checkpointer_->segments.set_shares(shares);
  }

  // A root's write would continue after the checkpointer's end, unlike after a real kill.
  void finish_commit() {
    const StoreState& state = shared_.header->store;
    run_until([&] { return state.applied_sequence.load() == state.recorded_root.load().sequence; });
  }

  void stop_server() {
    if (!checkpointer_) return;
    finish_commit();
    checkpointer_.reset();
    participant_->leave();
    participant_.reset();
    mapping_.reset();
    ::munmap(pool_range_.data(), pool_range_.size());
    ::madvise(control_range_.data(), control_range_.size(), MADV_REMOVE);  // See `waker_`.
  }

  Options options_;
  DataPaths paths_;
  std::span<std::byte> control_range_;
  std::span<std::byte> pool_range_;
  SharedState shared_;
  std::optional<PoolMapping> mapping_;
  std::optional<Participant> participant_;
  Waker* waker_ = nullptr;
  std::optional<Checkpointer> checkpointer_;
};

}  // namespace pagepool
