#include "supervisor/file_monitor/file_monitor.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/log.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "pool/run_table.h"
#include "pool/volume_table.h"
#include "storage/durable_file.h"
#include "storage/file_copy.h"
#include "storage/root_file.h"
#include "supervisor/file_monitor/supervisor_resumer.h"

namespace pagepool {
namespace {

constexpr Duration kFileCheckInterval = std::chrono::milliseconds(100);
// Repairs wait until nothing more has changed for this long, so that they do not make `rm -r` fail.
constexpr Duration kRepairDelay = std::chrono::milliseconds(500);
constexpr Duration kLogLengthInterval = std::chrono::seconds(1);

// What can still change after the writes have stopped: what had begun, and the pool size.
struct ManifestState {
  bool operator==(const ManifestState&) const = default;

  CheckpointCommit commit{};
  std::uint64_t generation = 0;
  std::uint64_t pool_bytes = 0;
  Lsn acknowledged_lsn = 0;
  std::uint64_t catalog_update_count = 0;
  StoreRoot root;
};

class FileMonitor {
 public:
  FileMonitor(const OpenInstance& storage, const FileBaseline& baseline,
              std::span<const PinnedPath> socket_files, const SharedState& shared,
              const File& volume_directory)
      : paths_(storage.paths),
        initial_manifest_(baseline.manifest),
        pins_(storage.pins),
        truncation_detectors_(baseline.truncation_detectors),
        socket_files_(socket_files),
        shared_(shared),
        status_(shared.header->log.files),
        volumes_(shared, storage.paths, volume_directory, baseline.volume_records,
                 baseline.unix_time) {
    for (const PinnedPath& pin : pins_) expected_attributes_.push_back(pin.get_attributes());
  }

  void check_files() {
    std::vector<FileFinding> findings;
    bool allows_repairs = true;
    bool has_lost_log = false;
    for (std::size_t index = 0; index < pins_.size(); ++index) {
      if (auto finding =
              make_finding(pins_[index], check_pin(index), FileFault::kLostRequiredFile)) {
        const std::string& path = pins_[index].get_path();
        has_lost_log |= finding->fault == FileFault::kLostRequiredFile &&
                        (path == paths_.get_log_path() || path == paths_.log_directory);
        findings.push_back(std::move(*finding));
        allows_repairs &= !S_ISDIR(pins_[index].get_attributes().mode);
      }
    }
    for (const PinnedPath& socket : socket_files_) {
      const FileChange change =
          find_file_change(socket.get_attributes(), get_file_attributes(socket.get_path()));
      if (auto finding = make_finding(socket, change, FileFault::kUnhealthy))
        findings.push_back(std::move(*finding));
    }
    bool has_lost_volume_file = false;
    if (auto finding = volumes_.check_volumes()) {
      has_lost_volume_file = finding->fault == FileFault::kLostVolumeFile;
      findings.push_back(std::move(*finding));
    }
    publish_findings(std::move(findings));
    has_persisted_progress_ = has_lost_log && (has_persisted_progress_ || try_persist_progress());
    if (!status_.stops_writes()) record_log_length();
    if (!allows_repairs || findings_.empty() || get_time() < repair_time_) return;
    repair_files();
    if (has_lost_volume_file) {
      wait_for_started_writes();
      volumes_.rebuild_checksum_files();
    }
    repair_time_ = get_time() + kRepairDelay;
  }

 private:
  FileChange check_pin(std::size_t index) {
    FileAttributes& expected = expected_attributes_[index];
    const Result<FileAttributes> actual = get_file_attributes(pins_[index].get_path());
    const FileChange change = find_file_change(expected, actual);
    if (!actual || loses_contents(change)) return change;
    if (truncation_detectors_[index].was_truncated()) return FileChange::kTruncated;
    if (is_growing_file(pins_[index]) && actual->size_bytes > expected.size_bytes) {
      expected.size_bytes = actual->size_bytes;
      auto detector = TruncationDetector::create(pins_[index], expected.size_bytes);
      if (detector && !truncation_detectors_[index].was_truncated())
        truncation_detectors_[index] = std::move(*detector);
    }
    return change;
  }

  [[nodiscard]] bool is_growing_file(const PinnedPath& pin) const {
    return pin.get_path() == paths_.get_spare_path() ||
           pin.get_path() == paths_.get_spare_index_path() ||
           pin.get_path() == paths_.get_store_path(0);
  }

  [[nodiscard]] static bool is_unlinked(const PinnedPath& pin) {
    const Result<FileAttributes> attributes = get_file_attributes(pin.get_file());
    return attributes && attributes->link_count == 0 && S_ISREG(attributes->mode);
  }

  [[nodiscard]] std::optional<FileFinding> make_finding(const PinnedPath& pin, FileChange change,
                                                        FileFault loss_fault) const {
    if (change == FileChange::kNone) return std::nullopt;
    if (const auto saved = save_results_.find(pin.get_path());
        saved != save_results_.end() && saved->second)
      return FileFinding{loss_fault, *saved->second};
    const char* remedy = "undo that change, or read the server's log and restart it";
    if (change == FileChange::kTruncated) remedy = "stop the server and run 'pagepool verify'";
    if (is_unlinked(pin)) remedy = "do not stop the server before it has saved its own file";
    return FileFinding{loses_contents(change) ? loss_fault : FileFault::kUnhealthy,
                       fmt::format("{}; {}", describe_file_change(pin.get_path(), change), remedy)};
  }

  void publish_findings(std::vector<FileFinding> findings) {
    const FileFinding worst =
        findings.empty() ? FileFinding{} : std::ranges::max(findings, {}, &FileFinding::fault);
    if (findings != findings_) {
      repair_time_ = get_time() + kRepairDelay;
      if (worst.fault != FileFault::kNone) {
        status_.message.store(FileStatus::Message(escape_control_characters(worst.message)));
      }
    }
    const FileFault previous_fault = status_.fault.load();
    if (worst.fault != previous_fault) status_.fault.store(worst.fault);
    for (const FileFinding& finding : findings) {
      if (std::ranges::find(findings_, finding) != findings_.end()) continue;
      findings_.push_back(finding);  // The data directory can also be the log directory.
      if (finding.fault >= FileFault::kLostVolumeFile) {
        log_error("writes have stopped: {}", finding.message);
      } else {
        log_warning("{}", finding.message);
      }
    }
    if (previous_fault != FileFault::kNone && worst.fault == FileFault::kNone) {
      log_info("every file of the instance is valid again");
    }
    findings_ = std::move(findings);
  }

  // Makes the next start refuse an older log, even if the server is killed before it saves its own.
  [[nodiscard]] bool try_persist_progress() const {
    const LogState& log = shared_.header->log;
    const bool is_idle = log.published_batch_count.load() == log.recorded_batch_count.load() &&
                         log.unpublished_page_count.load() == 0;
    return persist_progress(paths_, shared_) && is_idle;
  }

  // Recovery would take damage that is longer than its lookahead for the end of the log.
  void record_log_length() {
    const InstanceConfig& config = shared_.get_config();
    const LogState& log = shared_.header->log;
    const Lsn lookahead_count = BatchGeometry::create(config).count_lookahead_blocks();
    const Lsn published_lsn = log.published_lsn.load();
    if (const std::optional<Status> result = length_task_.take_result(); result && !*result)
      recorded_lsn_ = 0;
    if (length_task_.is_pending() || get_time() < length_time_ ||
        published_lsn < std::max(log.tail_lsn.load(), recorded_lsn_) + lookahead_count) {
      return;
    }
    length_time_ = get_time() + kLogLengthInterval;
    recorded_lsn_ = published_lsn - lookahead_count / 2;
    length_task_.start(
        [this, epoch = config.start_epoch, lsn = recorded_lsn_] {
          return persist_progress_record(paths_, epoch, {lsn});
        },
        [] {});
  }

  void repair_files() {
    for (std::size_t index = 0; index < pins_.size() && status_.stops_writes(); ++index) {
      const PinnedPath& pin = pins_[index];
      const auto previous = save_results_.find(pin.get_path());
      const bool is_first_attempt = previous == save_results_.end();
      const bool is_saved = !is_first_attempt && previous->second;
      const bool is_truncated_manifest = pin.get_path() == paths_.get_manifest_path() &&
                                         check_pin(index) == FileChange::kTruncated;
      if (is_truncated_manifest ? is_saved && saved_state_ == load_manifest_state()
                                : is_saved || !is_unlinked(pin))
        continue;
      const auto& saved = save_results_[pin.get_path()] =
          is_truncated_manifest ? save_manifest() : save_removed_file(pin);
      if (!saved && is_first_attempt) {
        log_error("cannot save '{}', which is lost if the server stops before a retry succeeds: {}",
                  pin.get_path(), saved.error().message);
      }
    }
  }

  // Returns a lower bound. A catalog that lacks a stored operation has missed at least one update.
  [[nodiscard]] std::uint64_t count_known_catalog_updates() const {
    std::vector<VolumeRecord> stored_records;
    for (std::uint32_t index = 0; index < shared_.get_used_volumes().size(); ++index) {
      const VolumeRecord record = VolumeTable(shared_).load_record(index);
      if (record.id != 0 && shared_.header->volume_operation.unapplied_lsn.load() == 0 &&
          shared_.volumes[index].unstored_lsn.load() == 0) {
        stored_records.push_back(record);
      }
    }
    const auto catalog = Catalog::open_read_only(paths_, shared_.get_config().instance_id);
    if (!catalog || catalog->needs_repair()) return 0;
    const bool is_current = std::ranges::all_of(stored_records, [&](const VolumeRecord& record) {
      const std::uint32_t index = get_volume_index(record.id);
      return index < catalog->get_entries().size() &&
             catalog->get_entries()[index].includes_record(record);
    });
    return catalog->count_updates() + (is_current ? 0 : 1);
  }

  [[nodiscard]] ManifestState load_manifest_state() const {
    const CommittedSize size = shared_.header->barrier.committed.load();
    return {RunTable(shared_).load_newest_commit(),
            size.generation,
            size.extent_count * kExtentSizeBytes,
            get_acknowledged_lsn(shared_.header->log),
            std::max({initial_manifest_.progress.catalog_update_count,
                      saved_state_.catalog_update_count, count_known_catalog_updates()}),
            shared_.header->store.recorded_root.load()};
  }

  Result<std::string> save_manifest() {
    saved_state_ = load_manifest_state();
    Manifest manifest{initial_manifest_.instance,
                      saved_state_.commit.tail_lsn,
                      {saved_state_.generation, saved_state_.pool_bytes,
                       initial_manifest_.pool.configured_pool_bytes, /*request_id=*/{},
                       shared_.header->resize.requested_extent_count.load() * kExtentSizeBytes},
                      RunTable(shared_).make_spare_record(saved_state_.commit)};
    manifest.instance.set_format_version(kNewestFormatVersion);
    manifest.progress = {saved_state_.acknowledged_lsn, saved_state_.catalog_update_count};
    manifest.store = initial_manifest_.store;
    FileVersions file_versions;
    for (std::uint32_t index = 0; index < shared_.get_used_volumes().size(); ++index)
      file_versions[index] = shared_.volumes[index].file_version.load();
    const std::string path = get_saved_path(paths_.get_manifest_path());
    PAGEPOOL_TRY(File::open_path(get_staging_path(path), O_RDWR | O_CREAT));
    PAGEPOOL_TRY(write_manifest(get_staging_path(path), manifest));
    PAGEPOOL_TRY(write_file_versions(get_staging_path(path), file_versions));
    if (saved_state_.root.sequence != 0)
      PAGEPOOL_TRY(create_root_blocks(get_staging_path(path), saved_state_.root));
    PAGEPOOL_TRY(commit_staged_file(path));
    return report_saved_file(paths_.get_manifest_path(), FileChange::kTruncated);
  }

  // A required file without a name exists only as long as the instance runs. Returns the message
  // that describes the file from now on.
  Result<std::string> save_removed_file(const PinnedPath& pin) const {
    wait_for_started_writes();
    const std::string& path = pin.get_path();
    PAGEPOOL_ASSIGN(
        const File source,
        File::open_path(fmt::format("/proc/self/fd/{}", pin.get_descriptor()), O_RDONLY));
    if (!get_file_attributes(path)) {
      log_info("restoring '{}'; do not stop the server meanwhile", path);
      PAGEPOOL_TRY(install_file_copy(source, path));
      log_warning("restored '{}'; restart the server to resume writes", path);
      return fmt::format("'{}' was removed and has been restored; restart the server", path);
    }
    PAGEPOOL_TRY(install_file_copy(source, get_saved_path(path)));
    return report_saved_file(path, FileChange::kReplaced);
  }

  // What began before the writes were stopped is still acknowledged, so a copy must include it.
  void wait_for_started_writes() const {
    const LogState& log = shared_.header->log;
    const std::uint64_t batch_count = log.recorded_batch_count.load();
    while (log.published_batch_count.load() < batch_count ||
           shared_.header->volume_operation.is_active.load()) {
      sleep_for(kFileCheckInterval);
    }
  }

  const DataPaths& paths_;
  const Manifest& initial_manifest_;
  std::span<const PinnedPath> pins_;
  // By pin. For the spare files, both follow the largest size that this process has seen.
  std::vector<FileAttributes> expected_attributes_;
  std::vector<TruncationDetector> truncation_detectors_;
  std::span<const PinnedPath> socket_files_;
  const SharedState& shared_;
  FileStatus& status_;
  VolumeFileChecker volumes_;
  ManifestState saved_state_;
  std::vector<FileFinding> findings_;
  std::map<std::string, Result<std::string>> save_results_;  // By path.
  TimePoint repair_time_;
  BackgroundTask length_task_;
  TimePoint length_time_;  // The earliest start of the next `length_task_`.
  Lsn recorded_lsn_ = 0;
  bool has_persisted_progress_ = false;  // Since the log was lost.
};

}  // namespace

Result<FileBaseline> record_file_baseline(const OpenInstance& storage, const SharedState& shared) {
  FileBaseline baseline;
  baseline.unix_time = get_unix_time() - kFileTimeResolution;
  PAGEPOOL_ASSIGN(baseline.manifest, read_manifest(storage.paths));
  for (const PinnedPath& pin : storage.pins) {
    TruncationDetector& detector = baseline.truncation_detectors.emplace_back();
    if (!S_ISREG(pin.get_attributes().mode) || pin.get_attributes().size_bytes == 0) continue;
    // The instance can run with an unreadable copy of a mirrored record.
    if (auto created = TruncationDetector::create(pin, pin.get_attributes().size_bytes)) {
      detector = std::move(*created);
    } else {
      log_warning("{}", created.error().message);
    }
  }
  PAGEPOOL_ASSIGN(baseline.volume_records, VolumeFileChecker::record_files(shared, storage.paths));
  return baseline;
}

void run_file_monitor(const OpenInstance& storage, const FileBaseline& baseline,
                      std::span<const PinnedPath> socket_files, const SharedState& shared) {
  const auto volume_directory =
      std::ranges::find(storage.pins, storage.paths.get_volume_directory(), &PinnedPath::get_path);
  FileMonitor monitor(storage, baseline, socket_files, shared, volume_directory->get_file());
  SupervisorResumer resumer(shared);
  while (true) {
    monitor.check_files();
    resumer.check_supervisor(kFileCheckInterval);
    sleep_for(kFileCheckInterval);
  }
}

}  // namespace pagepool
