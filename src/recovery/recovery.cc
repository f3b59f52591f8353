#include "recovery/recovery.h"

#include <random>

#include "base/check.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "platform/clock.h"
#include "pool/log_index.h"
#include "pool/page_table.h"
#include "pool/run_table.h"
#include "pool/volume_table.h"
#include "recovery/adopted_versions.h"
#include "recovery/checksum_upgrade.h"
#include "recovery/directory_copy.h"
#include "recovery/first_file_versions.h"
#include "recovery/instance_directory.h"
#include "recovery/instance_id.h"
#include "recovery/log_replacement.h"
#include "recovery/member_recovery.h"
#include "recovery/start_token.h"
#include "recovery/store_creation.h"
#include "recovery/store_start.h"
#include "recovery/version_recovery.h"
#include "storage/checksum_file.h"
#include "storage/commit_file.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/reserve_file.h"
#include "storage/space_reservation.h"
#include "storage/volume_store.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kDefaultPageSizeBytes = 8 * kKiB;

class SharedVersionTable final : public VersionTable {
 public:
  explicit SharedVersionTable(const SharedState& shared) : shared_(shared), page_table_(shared) {}

  [[nodiscard]] PageVersion get_version(PageKey key) const override {
    return page_table_.load_version(key);
  }
  Status set_version(PageKey key, PageVersion version) override {
    PAGEPOOL_TRY(reserve_volume_slot(shared_, key.volume_id));
    if (version.checksum == kCrc32cResidue) old_checksum_volume_ids_.insert(key.volume_id);
    // A copy from the primary can outdate a member's record without giving the page a version.
    if (version == kUnreadVersion && shared_.get_config().is_group_member) version = {kDamagedLsn};
    if (version.lsn == kAdoptedLsn) version.lsn = get_adopted_version(key.volume_id);
    return page_table_.restore_version(key, version);
  }
  [[nodiscard]] const std::set<VolumeId>& get_old_checksum_volume_ids() const {
    return old_checksum_volume_ids_;
  }

 private:
  const SharedState& shared_;
  PageTable page_table_;
  std::set<VolumeId> old_checksum_volume_ids_;  // Each has a page with kCrc32cResidue.
};

Status validate_options(const InstanceOptions& options, std::uint32_t page_size_bytes) {
  if (!is_valid_page_size(page_size_bytes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --page-size of {} bytes: it must be 4, 8, 16 or 32 KiB",
                      page_size_bytes);
  }
  if (options.page_size_bytes.value_or(page_size_bytes) != page_size_bytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot change the page size of '{}' from {} to {} bytes; pass --page-size {}",
        options.paths.data_directory, page_size_bytes, *options.page_size_bytes, page_size_bytes);
  }
  if (options.log_size_bytes) {
    PAGEPOOL_TRY(
        validate_log_size(*options.log_size_bytes, page_size_bytes, options.min_log_size_bytes));
  }
  if (options.paths.witness_path.starts_with(options.paths.data_directory + "/")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --witness-file '{}': it would be lost with the data directory; "
                      "choose a path on another file system",
                      options.paths.witness_path);
  }
  for (const auto& [name, size_bytes] : options.volumes) {
    PAGEPOOL_TRY(validate_volume_name(name));
    PAGEPOOL_TRY(count_volume_pages(size_bytes, page_size_bytes));
  }
  return {};
}

// A store has no files per volume, so its first tables have the initial volumes.
Status create_store_instance(const InstanceOptions& options, Manifest manifest) {
  InstanceRecord& record = manifest.instance;
  const StoreGeometry geometry =
      options.geometry.value_or(StoreGeometry::make_default(record.page_size_bytes));
  manifest.store = {.slot_block_count = geometry.slot_block_count,
                    .file_segment_count = geometry.file_segment_count,
                    .directory_id = generate_instance_id(),
                    .spare_bytes = options.spare_bytes.value_or(0)};
  record.log_block_count = round_log_block_count(geometry, record.log_block_count);
  VolumeIds ids;
  std::set<std::string> names;
  std::vector<CatalogEntry> volumes;
  for (const auto& [name, size_bytes] : options.volumes) {
    if (!names.insert(name).second) continue;
    PAGEPOOL_ASSIGN(const VolumeId id, ids.choose_id());
    PAGEPOOL_ASSIGN(const auto page_count, count_volume_pages(size_bytes, record.page_size_bytes));
    ids.record_id(id, /*is_live=*/true);
    volumes.push_back({id, VolumeState::kLive, page_count, 0, VolumeName(name)});
  }
  return create_instance(options.paths, manifest, volumes, [] { return Status(); });
}

Status create_empty_instance(const InstanceOptions& options) {
  const std::uint32_t page_size_bytes = options.page_size_bytes.value_or(kDefaultPageSizeBytes);
  PAGEPOOL_TRY(validate_options(options, page_size_bytes));
  PAGEPOOL_ASSIGN(const auto witness, read_witness(options.paths.witness_path));
  if (witness) {
    return make_error(ErrorCode::kCorruption,
                      "'{}' is empty, but the witness file '{}' records an instance; run 'pagepool "
                      "restore', or remove the witness file to create an empty instance",
                      options.paths.data_directory, options.paths.witness_path);
  }
  Manifest manifest{
      .instance = {.instance_id =
                       options.instance_id ? *options.instance_id : generate_instance_id(),
                   .page_size_bytes = page_size_bytes,
                   .features = options.features,
                   .log_block_count =
                       options.log_size_bytes.value_or(kDefaultLogSizeBytes) / kBlockSizeBytes},
      .pool = {.generation = 1,
               .pool_bytes = options.pool_bytes,
               .configured_pool_bytes = options.pool_bytes}};
  manifest.instance.set_format_version(kNewestFormatVersion);
  log_info("creating an instance in '{}'", options.paths.data_directory);
  if (options.features.has_feature(TestFeature::kSegments))
    return create_store_instance(options, manifest);
  return create_instance(options.paths, manifest, {}, [] { return Status(); });
}

Status repair_catalog(const DataPaths& paths, const InstanceId& instance_id) {
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open(paths, instance_id));
  return catalog.repair_copies();
}

// Whether the free disk space suffices for the initial volumes that do not exist yet.
Result<bool> has_space_for_volumes(const StoppedInstance& instance,
                                   const InstanceOptions& options) {
  if (options.volumes.empty()) return true;
  const DataPaths& paths = instance.paths;
  PAGEPOOL_ASSIGN(const Catalog catalog,
                  Catalog::open_read_only(paths, instance.manifest.instance.instance_id));
  const std::uint64_t size_bytes =
      estimate_initial_volume_space(paths, catalog, options.volumes, options.is_restart);
  PAGEPOOL_ASSIGN(const File directory, File::open_path(paths.get_volume_directory(), O_RDONLY));
  PAGEPOOL_ASSIGN(const DiskSpace space, directory.get_disk_space());
  return size_bytes <= space.free_bytes;
}

Status prepare_spare_files(StoppedInstance& instance, const InstanceOptions& options) {
  const DataPaths& paths = instance.paths;
  if (instance.manifest.spare.run_count == 0) return reset_spare_files(paths);
  for (const std::string& path : {paths.get_spare_path(), paths.get_spare_index_path()}) {
    if (!File::open_path(path, O_RDONLY)) PAGEPOOL_TRY(StoredRuns::load(paths, instance.manifest));
  }
  PAGEPOOL_ASSIGN(const bool has_space, has_space_for_volumes(instance, options));
  return has_space ? Status() : merge_runs(instance);
}

Status prepare_volume_files(StoppedInstance& instance, const InstanceOptions& options,
                            const std::string& log_directory) {
  const InstanceRecord& record = instance.manifest.instance;
  // Both copies must be complete before they are pinned.
  PAGEPOOL_TRY(repair_catalog(instance.paths, record.instance_id));

  const std::uint64_t block_count =
      options.log_size_bytes ? *options.log_size_bytes / kBlockSizeBytes : record.log_block_count;
  if (block_count != record.log_block_count || log_directory != instance.paths.log_directory) {
    PAGEPOOL_TRY(replace_log(instance, log_directory, block_count));
  }
  PAGEPOOL_TRY(prepare_spare_files(instance, options));
  return separate_adopted_versions(instance);
}

Status check_store_options(const StoppedInstance& instance, const InstanceOptions& options,
                           const std::string& log_directory) {
  const Manifest& manifest = instance.manifest;
  if (log_directory != instance.paths.log_directory)
    return check_has_no_segments(manifest.instance, "a change of --wal-dir");
  if (is_same_log_size(manifest, options.log_size_bytes)) return {};
  return check_has_no_segments(manifest.instance, "a change of --wal-size");
}

Status publish_runs(const StoredRuns& runs, const SpareRecord& record, const SharedState& shared) {
  SpareState& spare = shared.header->spare;
  spare.sweep_position.store(record.sweep_position);
  RunTable table(shared);
  std::uint64_t used_bytes = 0;
  for (const auto& [index, location] : runs.get_entries()) {
    if (record.segment_page_count != shared.get_config().get_segment_page_count() ||
        !table.has_room(index.segments.size())) {
      return make_error(
          ErrorCode::kUnsupportedVersion,
          "cannot load run_count={} with segment_page_count={} and segment_capacity={}",
          record.run_count, record.segment_page_count, record.segment_capacity);
    }
    table.stage_run(index, location);
    const Run& run = table.get_run(spare.end_run_number.load());
    spare.end_run_number.add_as_owner(1);
    for (std::uint32_t segment_index = 0; segment_index < table.count_segments(run);
         ++segment_index) {
      if (!table.is_swept(run, segment_index, record.sweep_position))
        used_bytes += shared.get_config().spare_segment_bytes;
    }
  }
  // The status shows these before the checkpointer has opened the spare file.
  spare.used_bytes.store(used_bytes);
  spare.allocated_bytes.store(used_bytes);
  return {};
}

Status publish_volumes(const DataPaths& paths, const Catalog& catalog, const SharedState& shared) {
  PAGEPOOL_ASSIGN(const auto file_versions,
                  read_file_versions(paths, 0, catalog.get_entries().size()));
  VolumeTable volume_table(shared);
  for (const CatalogEntry& entry : catalog.get_entries()) {
    if (entry.id == 0) continue;
    PAGEPOOL_TRY(reserve_volume_slot(shared, entry.id));
    const std::uint32_t index = get_volume_index(entry.id);
    shared.volumes[index].file_version.store(file_versions[index]);
    volume_table.publish_record(entry.make_record());
  }
  return {};
}

void publish_log(const LogScan& log, Lsn tail_lsn, const VersionTable& versions,
                 const SharedState& shared) {
  LogState& state = shared.header->log;
  state.tail_lsn.store(tail_lsn);
  state.published_origin = BatchOrigin{.history_id = shared.get_config().instance_id};
  if (const StoreRoot root = shared.header->store.recorded_root.load(); root.sequence != 0) {
    state.published_header_checksum = root.tail_header_checksum;
    state.published_origin =
        BatchOrigin{.commit_time_us = root.tail_commit_time_us, .history_id = root.history_id};
  }
  LogIndex log_index(shared);
  for (const auto& [header, checksum] : log.batches) {
    log_index.add_batch(header.lsn, header.next_lsn);
    if (header.volume_record) log_index.add_volume_record(*header.volume_record, header.lsn);
    for (const LoggedPage& page : list_logged_pages(header, shared.get_config().page_size_bytes)) {
      const bool is_newest = check_page_key(shared, page.key) == ErrorCode::kOk &&
                             versions.get_version(page.key).lsn == page.version.lsn;
      // The summary of a slot lists every record.
      if (is_newest || shared.get_config().has_feature(TestFeature::kSegments))
        log_index.add_page(page);
      if (!is_newest) log_index.remove_page(page.version.lsn);
    }
    log_index.finish_batch(header.next_lsn, {checksum, header.origin});
    state.published_header_checksum = checksum;
    state.published_origin = header.origin;
  }
  state.recovered_lsn = log.end_lsn;
  if (shared.get_config().start_epoch > 1)
    state.min_version_lsn.store(log.end_lsn + shared.get_config().get_deferred_block_count());
  for (auto* position : {&state.ordered_lsn, &state.durable_lsn, &state.visible_lsn,
                         &state.published_lsn, &state.oldest_in_flight_lsn}) {
    position->store(log.end_lsn);
  }
}

Result<LogScan> recover_volume_files(const OpenInstance& instance, const Manifest& manifest,
                                     const SharedState& shared, VersionTable& versions,
                                     Lsn committed_lsn) {
  const DataPaths& paths = instance.paths;
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open_read_only(paths, instance.record.instance_id));
  PAGEPOOL_ASSIGN(const StoredRuns runs, StoredRuns::load(paths, manifest));
  Result<LogScan> recovered =
      recover_versions(paths, manifest, catalog, runs, versions, shared.get_config().io_backend,
                       /*unstored_repair_lsns=*/nullptr, committed_lsn);
  if (!recovered && recovered.error().code == ErrorCode::kNotFound)
    PAGEPOOL_TRY(check_volume_files_exist(paths, catalog));  // Its message has the remedy.
  PAGEPOOL_ASSIGN(LogScan log, std::move(recovered));
  PAGEPOOL_ASSIGN(VolumeStore store,
                  run_with_reserve(paths, [&] { return VolumeStore::open(paths, catalog); }));
  const auto create_volume = [&](std::string_view name, std::uint32_t page_count) -> Status {
    PAGEPOOL_ASSIGN(const VolumeId volume_id, store.choose_volume_id());
    return store.create_volume(volume_id, name, page_count);
  };
  PAGEPOOL_TRY(create_initial_volumes(paths, store.get_catalog(), create_volume,
                                      instance.record.page_size_bytes, instance.initial_volumes,
                                      instance.is_restart));
  PAGEPOOL_TRY(publish_volumes(paths, store.get_catalog(), shared));
  PAGEPOOL_TRY(publish_runs(runs, manifest.spare, shared));
  return log;
}

// Sets manifest.tail_lsn.
Result<LogScan> recover_store(const OpenInstance& instance, Manifest& manifest,
                              const SharedState& shared, Lsn committed_lsn) {
  const InstanceConfig& config = shared.get_config();
  PAGEPOOL_ASSIGN(StoppedStore store,
                  StoppedStore::read(instance.paths, manifest, MapScope::kTables, config.io_backend,
                                     committed_lsn));
  manifest.tail_lsn = store.map.get_root().tail_lsn;
  PAGEPOOL_TRY(commit_root_again(instance.paths, store.map));
  PAGEPOOL_TRY(log_initial_volumes(instance, manifest, config.volume_record_capacity, store));
  PAGEPOOL_TRY(publish_store(store, shared));
  return std::move(store.log);
}

// Returns the log's tag, or a new one if it has none.
Result<HeaderTag> choose_header_tag(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(paths.get_log_path()));
  if (identity.header_tag.value != 0) return HeaderTag{identity.header_tag.value};
  std::random_device random_device;
  return HeaderTag{std::uniform_int_distribution<std::uint64_t>(1)(random_device)};
}

Status begin_epoch(const DataPaths& paths, const InstanceRecord& record, HeaderTag tag,
                   Lsn published_lsn) {
  PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(paths.get_log_path()));
  tag.first_lsn = record.epoch_start_lsn;
  if (identity.header_tag.value == tag.value)
    tag.first_lsn = std::min(tag.first_lsn, identity.header_tag.first_lsn);
  PAGEPOOL_TRY(persist_log_identity(paths.get_log_path(), record, paths.data_directory, tag));
  PAGEPOOL_FAILPOINT("recovery.before_epoch_commit");
  PAGEPOOL_TRY(persist_instance_record(paths, record));
  PAGEPOOL_FAILPOINT("recovery.after_epoch_commit");
  PAGEPOOL_ASSIGN(const DirectoryRecord directory, make_directory_record(paths.data_directory));
  return persist_witness(paths.witness_path,
                         {record.instance_id, record.start_epoch, published_lsn, directory});
}

// It follows begin_epoch(), whose record then covers the previous LSN. A failure is not fatal,
// because the instance must start on a full disk.
void prepare_commit_file(const OpenInstance& instance, const InstanceRecord& record) {
  const Status status = run_with_reserve(instance.paths, [&] {
    return reset_commit_file(
        instance.paths, {instance.header_tag.value, record.start_epoch, record.epoch_start_lsn});
  });
  if (!status) log_warning("{}", status.error().message);
}

}  // namespace

std::vector<int> OpenInstance::list_writer_descriptors() const {
  std::vector<int> descriptors = {writer_lock.get_descriptor()};
  for (const PinnedPath& pin : pins) descriptors.push_back(pin.get_descriptor());
  return descriptors;
}

Result<OpenInstance> open_instance(const InstanceOptions& options) {
  PAGEPOOL_ASSIGN(LockedDirectory directory,
                  lock_directory(options.paths, options.allow_creation, options.is_restart));
  if (!directory.has_instance) PAGEPOOL_TRY(create_empty_instance(options));

  PAGEPOOL_ASSIGN(StoppedInstance instance, load_stopped_instance(options.paths));
  InstanceRecord& record = instance.manifest.instance;
  PAGEPOOL_TRY(validate_options(options, record.page_size_bytes));
  PAGEPOOL_TRY(check_witness_is_unshared(instance.paths));
  const std::string log_directory = options.paths.log_directory.empty()
                                        ? instance.paths.log_directory
                                        : options.paths.log_directory;
  PAGEPOOL_TRY(check_log_is_not_inherited({instance.paths.data_directory, log_directory}));
  // The segment file of a copy names the memory of its original.
  if (is_copied_directory(instance.paths))
    PAGEPOOL_TRY(remove_file(instance.paths.get_segment_path()));
  if (instance.manifest.needs_repair) {
    PAGEPOOL_TRY(write_manifest(instance.paths.get_manifest_path(), instance.manifest));
  }
  PAGEPOOL_TRY(record.has_feature(TestFeature::kSegments)
                   ? check_store_options(instance, options, log_directory)
                   : prepare_volume_files(instance, options, log_directory));
  convert_copy_on_write_files(instance.paths, has_new_volume_directory(instance.paths));
  ++record.start_epoch;
  PAGEPOOL_ASSIGN(const HeaderTag header_tag, choose_header_tag(instance.paths));
  PAGEPOOL_ASSIGN(auto pins, pin_instance_files(std::move(directory.pin), instance.paths, record));
  return OpenInstance{std::move(directory.lock),
                      std::move(directory.writer_lock),
                      instance.paths,
                      record,
                      instance.manifest.pool,
                      instance.manifest.spare,
                      std::move(pins),
                      options.volumes,
                      header_tag,
                      options.is_restart,
                      options.verifies_log,
                      instance.manifest.get_geometry()};
}

Status recover_instance(const OpenInstance& instance, const SharedState& shared) {
  const TimePoint start_time = get_time();
  const DataPaths& paths = instance.paths;
  PAGEPOOL_ASSIGN(Manifest manifest, read_manifest(paths));
  const bool has_segments = instance.record.has_feature(TestFeature::kSegments);
  SharedVersionTable versions(shared);
  const bool has_majority_commits = shared.get_config().has_majority_commits();
  std::optional<SequencedMemberRecord> member;
  if (has_majority_commits) {
    PAGEPOOL_ASSIGN(member, load_member_record(paths, manifest.instance));
  }
  const Lsn committed_lsn = member ? member->record.committed.lsn : UINT64_MAX;
  PAGEPOOL_ASSIGN(const LogScan log,
                  has_segments
                      ? recover_store(instance, manifest, shared, committed_lsn)
                      : recover_volume_files(instance, manifest, shared, versions, committed_lsn));
  publish_log(log, manifest.tail_lsn, versions, shared);
  if (has_majority_commits) {
    PAGEPOOL_TRY(run_with_reserve(
        paths, [&] { return recover_member(paths, instance.header_tag, member, log, shared); }));
  }

  InstanceRecord record = instance.record;
  record.start_epoch = shared.get_config().start_epoch;
  record.epoch_start_lsn = shared.header->log.get_window_lsn();
  shared.header->is_format_upgrade_pending.store(record.get_format_version() <
                                                 kNewestFormatVersion);
  PAGEPOOL_CHECK(record.start_epoch == manifest.instance.start_epoch + 1,
                 "config.start_epoch={} must be OpenInstance::record.start_epoch={}",
                 record.start_epoch, instance.record.start_epoch);
  PAGEPOOL_TRY(run_with_reserve(
      paths, [&] { return begin_epoch(paths, record, instance.header_tag, log.end_lsn); }));
  if (instance.verifies_log && !has_majority_commits) prepare_commit_file(instance, record);
  if (!has_segments && record.get_format_version() >= kFileVersionFormatVersion) {
    store_first_file_versions(paths, shared);
    upgrade_page_checksums(paths, shared, versions.get_old_checksum_volume_ids());
  }
  log_info("recovered {} of log in {}: epoch={} tail_lsn={} durable_lsn={}",
           format_size((record.epoch_start_lsn - manifest.tail_lsn) * kBlockSizeBytes),
           format_duration(get_time() - start_time), record.start_epoch, manifest.tail_lsn,
           record.epoch_start_lsn);
  return {};
}

Status complete_format_upgrade(const DataPaths& paths, const SharedState& shared) {
  if (!shared.header->is_format_upgrade_pending.load()) return {};
  StoppedInstance instance{paths};
  PAGEPOOL_ASSIGN(instance.manifest, read_manifest(paths));
  const InstanceRecord& record = instance.manifest.instance;
  log_info("upgrading '{}' from format version {} to {}", paths.data_directory,
           record.get_format_version(), kNewestFormatVersion);
  PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(paths.get_log_path()));
  PAGEPOOL_TRY(upgrade_format(instance));
  PAGEPOOL_TRY(run_with_reserve(paths, [&] {
    return persist_log_identity(paths.get_log_path(), record, paths.data_directory,
                                identity.header_tag);
  }));
  store_first_file_versions(paths, shared);
  std::set<VolumeId> volume_ids;
  for (const VolumeSlot& slot : shared.get_used_volumes()) volume_ids.insert(slot.status.load().id);
  volume_ids.erase(0);
  upgrade_page_checksums(paths, shared, volume_ids);
  shared.header->is_format_upgrade_pending.store(false);
  return {};
}

}  // namespace pagepool
