#include "recovery/instance_directory.h"

#include <algorithm>

#include "base/failpoint.h"
#include "platform/clock.h"
#include "platform/confined_path.h"
#include "recovery/directory_copy.h"
#include "recovery/member_recovery.h"
#include "recovery/replaced_files.h"
#include "recovery/staged_log.h"
#include "recovery/stopped_store.h"
#include "recovery/store_creation.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/log_scanner.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kServerLockIndex = 0;
constexpr std::uint32_t kRestartLockIndex = 2;
// A supervisor that was just killed needs a moment to exit and release its lock.
constexpr Duration kServerLockTimeout = std::chrono::seconds(1);

// Returns whether the directory has an instance, and fails if one cannot be created there.
Result<bool> inspect_directory(const DataPaths& paths, bool allow_creation) {
  auto names = list_directory(paths.data_directory);
  if (!names && names.error().code != ErrorCode::kNotFound) return Failure(names.error());
  bool is_interrupted = false;
  std::string unrelated_name;
  for (const std::string& name : std::move(names).value_or(std::vector<std::string>())) {
    const std::string path = paths.data_directory + "/" + name;
    if (path == paths.get_manifest_path()) return true;
    is_interrupted |= path == get_staging_path(paths.get_manifest_path());
    if (name != "lost+found" && path != paths.get_lock_path() && path != paths.get_socket_path() &&
        path != paths.log_directory) {
      unrelated_name = name;
    }
  }
  if (!is_interrupted && !unrelated_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not empty and is not a pagepool data directory: it contains '{}' "
                      "but no manifest; use an empty directory, or correct --data-dir",
                      paths.data_directory, unrelated_name);
  }
  if (!allow_creation) {
    return make_error(
        ErrorCode::kNotFound,
        "the data directory '{}' {}; create an instance with 'pagepool serve "
        "--init', or run 'pagepool restore' if its disk was lost, with --wal-dir if its log "
        "remains",
        paths.data_directory,
        is_interrupted ? "holds an interrupted creation or restore" : "is empty or missing");
  }
  return false;
}

Failure make_locked_error(const DataPaths& paths) {
  return make_error(ErrorCode::kBusy,
                    "the data directory '{}' is locked: another pagepool process is using it; "
                    "stop that process first",
                    paths.data_directory);
}

// Excludes a process whose lock file was removed. A directory can only have shared locks.
Status lock_directory_inode(const File& directory, const DataPaths& paths) {
  PAGEPOOL_TRY(directory.try_lock(File::LockMode::kShared));
  const TimePoint deadline = get_time() + kServerLockTimeout;
  while (true) {
    PAGEPOOL_ASSIGN(const bool is_locked, directory.is_locked_by_others());
    if (!is_locked) return {};
    if (get_time() >= deadline) return make_locked_error(paths);
    sleep_for(std::chrono::milliseconds(2));
  }
}

// If root creates `path` or a parent, it gets the owner of `reference_path`, or of its own parent
// if that is empty.
Status create_owned_directory(const std::string& path, const std::string& reference_path = "") {
  const std::string parent = get_parent_directory(path);
  const Result<FileAttributes> existing = get_file_attributes(path);
  if (existing || existing.error().code != ErrorCode::kNotFound || parent == path) {
    return create_directory_durably(path);
  }
  PAGEPOOL_TRY(create_owned_directory(parent, reference_path));
  PAGEPOOL_ASSIGN(const FileAttributes reference,
                  get_file_attributes(reference_path.empty() ? parent : reference_path));
  PAGEPOOL_TRY(create_directory(path));
  PAGEPOOL_ASSIGN(const File directory, File::open_path(path, O_RDONLY | O_DIRECTORY));
  PAGEPOOL_TRY(copy_file_owner(reference, directory));
  return sync_directory(parent);
}

Failure make_log_exists_error(const DataPaths& paths) {
  return make_error(ErrorCode::kAlreadyExists,
                    "cannot create the log: '{}' exists and does not belong to '{}'; choose "
                    "another --wal-dir; the file may hold the only copy of acknowledged writes, "
                    "which 'pagepool restore' applies if it gets this --wal-dir",
                    paths.get_log_path(), paths.data_directory);
}

Status set_log_directory(const DataPaths& paths, InstanceRecord& record) {
  if (paths.log_directory.size() > kMaxLogDirectoryLength) {
    return make_error(ErrorCode::kInvalidArgument, "--wal-dir has {} bytes; the limit is {}",
                      paths.log_directory.size(), kMaxLogDirectoryLength);
  }
  record.log_directory = FixedString<kMaxLogDirectoryLength>(
      paths.log_directory == paths.data_directory ? "" : paths.log_directory);
  return {};
}

Status remove_all_volume_files(const DataPaths& paths) {
  const std::string prefix = paths.get_volume_directory() + "/";
  PAGEPOOL_ASSIGN(const auto names, list_directory(paths.get_volume_directory()));
  for (const std::string& name : names) PAGEPOOL_TRY(remove_file(prefix + name));
  return {};
}

// A staged log becomes the log when the manifest commits its epoch. Any other is left over.
Status resolve_staged_log(StoppedInstance& instance, bool is_dry_run) {
  const std::string log_path = instance.paths.get_log_path();
  const InstanceRecord& record = instance.manifest.instance;
  const Result<LogIdentity> staged = read_log_identity(get_staging_path(log_path));
  if (!staged && staged.error().code == ErrorCode::kNotFound) return {};
  if (staged && staged->instance_id == record.instance_id && staged->epoch == record.start_epoch) {
    if (!is_dry_run) return commit_staged_log(instance);
    return make_error(ErrorCode::kConflict,
                      "an interrupted command has left the current log as '{}'; run 'pagepool "
                      "verify' or start the server, which completes that command",
                      get_staging_path(log_path));
  }
  if (is_dry_run) return {};
  // After a read error, the staged file could be the only log.
  return check_log_file(log_path, record) ? remove_staged_log(instance.paths) : Status();
}

Result<Lsn> find_log_end(const DataPaths& paths, const Manifest& manifest) {
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create());
  PAGEPOOL_ASSIGN(const LogRing ring, LogRing::open_file(paths.get_log_path(), manifest.instance));
  PAGEPOOL_ASSIGN(const auto log, scan_log(ring, manifest.tail_lsn, pipeline));
  return std::max(log.end_lsn, log.durable_lsn);
}

// Fails if the recorded log has writes that the one in requested.log_directory lacks.
Status check_moved_log(const StoppedInstance& instance, const DataPaths& requested) {
  if (instance.manifest.instance.has_feature(TestFeature::kSegments)) {
    if (!get_file_attributes(instance.paths.get_log_path())) return {};
    return check_has_no_segments(instance.manifest.instance, "a second copy of the log");
  }
  PAGEPOOL_ASSIGN(const Lsn end_lsn, find_log_end(requested, instance.manifest));
  const Result<Lsn> recorded_end_lsn = find_log_end(instance.paths, instance.manifest);
  PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(requested.get_log_path()));
  const ErrorCode code = recorded_end_lsn ? ErrorCode::kOk : recorded_end_lsn.error().code;
  // Another user's copy of the data directory has no access to the log of its original.
  if (code == ErrorCode::kPermissionDenied &&
      !is_recorded_directory(identity.data_directory, requested.data_directory)) {
    return {};
  }
  if (code != ErrorCode::kOk && code != ErrorCode::kNotFound) {
    return make_error(ErrorCode::kConflict,
                      "cannot tell whether '{0}' is a current copy of the log: {1}; make '{2}' "
                      "readable, or move it away if '{0}' was copied after the server stopped",
                      requested.get_log_path(), recorded_end_lsn.error().message,
                      instance.paths.get_log_path());
  }
  // The two logs then have different histories, whose LSNs cannot be compared.
  if (const Result<LogIdentity> recorded = read_log_identity(instance.paths.get_log_path());
      recorded && recorded->instance_id == identity.instance_id &&
      is_recorded_directory(recorded->data_directory, requested.data_directory) &&
      !is_recorded_directory(identity.data_directory, requested.data_directory)) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "the log '{}' does not belong to '{}', whose own log is '{}'; correct --wal-dir",
        requested.get_log_path(), requested.data_directory, instance.paths.get_log_path());
  }
  if (recorded_end_lsn.value_or(0) > end_lsn) {
    return make_error(ErrorCode::kConflict,
                      "'{}' is an outdated copy of the log '{}'; remove the copy and start again",
                      requested.get_log_path(), instance.paths.get_log_path());
  }
  return {};
}

// Waits for the I/O of dead processes to the log, and makes it durable.
Status wait_for_log_writers(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(paths.get_log_path()));
  PAGEPOOL_ASSIGN(const File log, File::open_path(paths.get_log_path(), O_RDWR | O_DIRECT));
  // The original of a copy can run where its path is not visible, as in another container.
  if (const DirectoryRecord& record = identity.data_directory;
      !record.path.get_text().empty() && !is_recorded_directory(record, paths.data_directory) &&
      !wait_for_lock(log, /*lock_index=*/0, kServerLockTimeout)) {
    return make_error(
        ErrorCode::kBusy,
        "the log '{}' does not belong to '{}': the server that was started in '{}' is using it",
        paths.get_log_path(), paths.data_directory, record.path.get_text());
  }
  PAGEPOOL_TRY(wait_for_lock(log));
  PAGEPOOL_TRY(log.sync_data());
  return sync_directory(paths.log_directory);
}

}  // namespace

Result<LockedDirectory> lock_directory(const DataPaths& paths, bool allow_creation,
                                       bool is_restart) {
  // The first inspection keeps a lock file out of a directory that is refused.
  PAGEPOOL_TRY(inspect_directory(paths, allow_creation));
  PAGEPOOL_TRY(create_owned_directory(paths.data_directory));
  LockedDirectory directory;
  PAGEPOOL_ASSIGN(directory.pin, PinnedPath::pin_directory(paths.data_directory));
  PAGEPOOL_ASSIGN(directory.lock, File::open_path(paths.get_lock_path(), O_RDWR | O_CREAT));
  if (Status locked = wait_for_lock(directory.lock, kServerLockIndex, kServerLockTimeout);
      !locked) {
    return locked.error().code == ErrorCode::kTimeout ? make_locked_error(paths)
                                                      : Failure(locked.error());
  }
  const auto check_no_restart = [&]() -> Status {
    PAGEPOOL_ASSIGN(const bool is_locked, directory.lock.is_locked_by_others(kRestartLockIndex));
    return is_locked && !is_restart ? make_locked_error(paths) : Status();
  };
  PAGEPOOL_TRY(check_no_restart());
  PAGEPOOL_ASSIGN(directory.writer_lock, File::open_path(paths.get_lock_path(), O_RDWR));
  PAGEPOOL_TRY(wait_for_lock(directory.writer_lock, kWriterLockIndex));
  PAGEPOOL_TRY(lock_directory_inode(directory.pin.get_file(), paths));
  PAGEPOOL_TRY(check_no_restart());  // Its exec may be what ended that wait.
  // A killed creation may have renamed the manifest without syncing the directory.
  PAGEPOOL_TRY(sync_directory(paths.data_directory));
  PAGEPOOL_ASSIGN(directory.has_instance, inspect_directory(paths, allow_creation));
  return directory;
}

Result<File> lock_directory_for_restart(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(File file, File::open_path(paths.get_lock_path(), O_RDWR | O_CREAT));
  PAGEPOOL_TRY(file.try_lock(File::LockMode::kShared, kRestartLockIndex));
  return file;
}

Status create_instance(DataPaths paths, Manifest manifest,
                       std::span<const CatalogEntry> catalog_entries,
                       const std::function<Status()>& create_volume_files,
                       ExistingLog existing_log) {
  if (paths.log_directory.empty()) paths.log_directory = paths.data_directory;
  // A restored instance has the id of the original, whose log must not be replaced either.
  if (existing_log == ExistingLog::kRefuse && File::open_path(paths.get_log_path(), O_RDONLY)) {
    return make_log_exists_error(paths);
  }
  // The staged manifest comes first: it tells the next attempt that it may replace the other files.
  const std::string staged_manifest_path = get_staging_path(paths.get_manifest_path());
  // O_TRUNC discards the file versions of an interrupted restore.
  PAGEPOOL_TRY(File::open_path(staged_manifest_path, O_RDWR | O_CREAT | O_TRUNC));
  PAGEPOOL_TRY(sync_directory(paths.data_directory));

  PAGEPOOL_TRY(create_directory(paths.get_volume_directory()));
  PAGEPOOL_TRY(remove_all_volume_files(paths));
  PAGEPOOL_TRY(stage_log(paths, manifest.instance, existing_log));
  PAGEPOOL_TRY(manifest.instance.has_feature(TestFeature::kSegments)
                   ? create_store(paths, manifest, catalog_entries, staged_manifest_path)
                   : Catalog::create_files(paths, manifest.instance.instance_id, catalog_entries));
  PAGEPOOL_TRY(create_volume_files());
  PAGEPOOL_TRY(sync_directory(paths.get_volume_directory()));
  PAGEPOOL_TRY(write_manifest(staged_manifest_path, manifest));
  PAGEPOOL_TRY(sync_directory(paths.data_directory));
  PAGEPOOL_FAILPOINT("creation.before_commit");
  PAGEPOOL_TRY(commit_staged_file(paths.get_manifest_path()));
  PAGEPOOL_FAILPOINT("creation.after_commit");
  return install_staged_log(paths);
}

Result<StoppedInstance> load_stopped_instance(const DataPaths& paths, bool is_dry_run) {
  PAGEPOOL_TRY(wait_for_manifest_writers(paths));
  PAGEPOOL_TRY(check_file_is_not_saved(paths.get_manifest_path()));
  StoppedInstance instance{paths};
  PAGEPOOL_ASSIGN(instance.manifest, read_manifest(paths));
  const InstanceRecord& record = instance.manifest.instance;
  instance.paths.log_directory = get_log_directory(paths.data_directory, record);
  if (get_file_attributes(instance.paths.get_log_path()))
    PAGEPOOL_TRY(check_recorded_log_directory(paths, record));
  // A copy may use its own copy of the log, whatever has happened to that of its original since.
  const bool is_recorded_log_shared = !check_log_is_unshared(instance.paths);
  if (!is_recorded_log_shared) {
    PAGEPOOL_TRY(check_file_is_not_saved(instance.paths.get_log_path()));
    PAGEPOOL_TRY(resolve_staged_log(instance, is_dry_run));
  }
  DataPaths requested = paths;
  if (requested.log_directory.empty() || !check_log_file(requested.get_log_path(), record)) {
    requested.log_directory =
        find_nested_log_directory(paths.data_directory, record, [&](const DataPaths& nested) {
          return check_log_file(nested.get_log_path(), record).has_value();
        });
  }
  if (!requested.log_directory.empty() && requested.log_directory != instance.paths.log_directory) {
    if (!is_recorded_log_shared) PAGEPOOL_TRY(check_moved_log(instance, requested));
    instance.paths = requested;
    PAGEPOOL_TRY(set_log_directory(requested, instance.manifest.instance));
  }
  PAGEPOOL_TRY(check_log_is_unshared(instance.paths));
  PAGEPOOL_TRY(check_no_file_is_saved(instance.paths));
  PAGEPOOL_TRY(check_log_file(instance.paths.get_log_path(), record));
  PAGEPOOL_TRY(wait_for_log_writers(instance.paths));
  if (record.has_feature(TestFeature::kSegments))
    PAGEPOOL_TRY(wait_for_store_writers(instance.paths));
  return instance;
}

Status check_recorded_log_directory(const DataPaths& paths, const InstanceRecord& record) {
  const DataPaths recorded{paths.data_directory, get_log_directory(paths.data_directory, record)};
  if (recorded.log_directory == paths.data_directory ||
      recorded.log_directory == paths.log_directory) {
    return {};
  }
  const Status status = check_recorded_path(recorded.get_log_path());
  if (status) return {};
  return make_error(status.error().code, "{}; or pass that directory as --wal-dir",
                    status.error().message);
}

Status upgrade_format(StoppedInstance& instance) {
  InstanceRecord& record = instance.manifest.instance;
  if (record.get_format_version() >= kNewestFormatVersion) return {};
  record.set_format_version(kNewestFormatVersion);
  return run_with_reserve(instance.paths,
                          [&] { return persist_instance_record(instance.paths, record); });
}

Status validate_log_size(std::uint64_t size_bytes, std::uint32_t page_size_bytes,
                         std::optional<std::uint64_t> min_size_bytes) {
  const std::uint64_t min_bytes = min_size_bytes.value_or(round_up(
      4 * get_batch_block_count(kMaxBatchPageCount, page_size_bytes) * kBlockSizeBytes, kMiB));
  if (size_bytes < min_bytes || size_bytes > kMaxLogSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --wal-size {}: with {} pages it must be between {} and {}",
                      format_size(size_bytes), format_size(page_size_bytes), format_size(min_bytes),
                      format_size(kMaxLogSizeBytes));
  }
  return {};
}

Status stage_log(const DataPaths& paths, InstanceRecord& record, ExistingLog existing_log) {
  PAGEPOOL_TRY(set_log_directory(paths, record));
  PAGEPOOL_TRY(create_owned_directory(paths.log_directory, paths.data_directory));
  const Result<LogIdentity> existing = read_log_identity(paths.get_log_path());
  // A restored copy has the same id, but a distant epoch. Each replacement adds 2 to the epoch, so
  // this admits the current log and one that an interrupted replacement did not remove.
  constexpr std::uint64_t kMaxEpochDistance = 4;
  const bool is_foreign = existing ? existing->instance_id != record.instance_id ||
                                         record.start_epoch - existing->epoch > kMaxEpochDistance
                                   : existing.error().code != ErrorCode::kNotFound;
  if (is_foreign && existing_log == ExistingLog::kRefuse) return make_log_exists_error(paths);
  PAGEPOOL_TRY(check_log_is_unshared(paths));
  return create_staged_log(paths, record);
}

Status commit_staged_log(StoppedInstance& instance) {
  Manifest& manifest = instance.manifest;
  // A member's new log begins with its uncommitted batches, and its tail is stored already.
  PAGEPOOL_ASSIGN(const auto member, load_member_record(instance.paths, manifest.instance));
  if (!member) manifest.tail_lsn = std::max(manifest.tail_lsn, manifest.instance.epoch_start_lsn);
  PAGEPOOL_TRY(persist_log_tail(instance.paths, manifest.tail_lsn, manifest.spare));
  PAGEPOOL_FAILPOINT("log_replacement.after_tail");
  return install_staged_log(instance.paths);
}

std::string find_nested_log_directory(const std::string& data_directory,
                                      const InstanceRecord& record,
                                      const std::function<bool(const DataPaths&)>& is_accepted) {
  const std::string recorded(record.log_directory.get_text());
  for (std::size_t offset = recorded.find('/', 1); offset != std::string::npos;
       offset = recorded.find('/', offset + 1)) {
    const DataPaths nested{data_directory, data_directory + recorded.substr(offset)};
    if (recorded.find("/..", offset) == std::string::npos && is_accepted(nested))
      return nested.log_directory;
  }
  return "";
}

std::string get_log_directory(const std::string& data_directory, const InstanceRecord& record) {
  const std::string_view recorded = record.log_directory.get_text();
  return recorded.empty() ? data_directory : std::string(recorded);
}

}  // namespace pagepool
