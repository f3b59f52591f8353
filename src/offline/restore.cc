#include "offline/restore.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <pagepool/sqlite_format.hpp>
#include <vector>

#include "base/checksum.h"
#include "offline/counter_bound.h"
#include "offline/offline_reader.h"
#include "offline/roll_forward.h"
#include "platform/text_file.h"
#include "recovery/directory_copy.h"
#include "recovery/initial_volumes.h"
#include "recovery/instance_id.h"
#include "recovery/log_replacement.h"
#include "recovery/replaced_files.h"
#include "recovery/witness_key.h"
#include "storage/backup_record.h"
#include "storage/durable_file.h"
#include "storage/volume_ids.h"
#include "storage/volume_store.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

Result<Manifest> make_manifest(const RestoreOptions& options, const BackupRecord& backup,
                               const WitnessRecord& witness,
                               const std::optional<SurvivingLog>& log) {
  const InstanceRecord& source = backup.instance;
  if (options.log_size_bytes) {
    PAGEPOOL_TRY(validate_log_size(*options.log_size_bytes, source.page_size_bytes));
  }
  KnownCounters known{std::max(backup.lsn, witness.durable_lsn),
                      std::max(source.start_epoch, witness.epoch), backup.pool.generation,
                      get_instance_creation_time(source.instance_id) +
                          std::chrono::milliseconds(backup.instance_age_ms)};
  if (log) {
    known.lsn = std::max(known.lsn, log->remainder.highest_next_lsn);
    known.epoch = std::max(known.epoch, log->ring.instance.start_epoch);
  }
  PAGEPOOL_ASSIGN(const std::uint64_t tick, choose_counter_bound(known, get_unix_milliseconds()));

  Manifest manifest{source, tick * kLsnsPerTick, backup.pool};
  manifest.instance.set_format_version(kNewestFormatVersion);
  manifest.instance.log_directory = {};
  manifest.instance.epoch_start_lsn = manifest.tail_lsn;
  manifest.instance.start_epoch = tick + 2;
  manifest.instance.log_block_count =
      options.log_size_bytes ? *options.log_size_bytes / kBlockSizeBytes : source.log_block_count;
  manifest.pool.generation = tick + 1;
  manifest.pool.request_id = {};
  return manifest;
}

Status roll_forward(const RestoreOptions& options, const SurvivingLog& log, OfflineReader& reader,
                    const VolumeObserver& observer) {
  if (!log.missing_ranges.empty() && !options.allow_stale_pages) {
    return make_error(
        ErrorCode::kCorruption,
        "cannot roll forward completely: '{}' and the log '{}' both lack the writes {}, so "
        "any page that was not written later could be stale; no instance was created; "
        "use a newer backup, or pass --allow-stale-pages",
        options.backup_directory, options.paths.get_log_path(),
        fmt::join(log.missing_ranges, " and "));
  }
  const std::vector<Lsn>& adoption_lsns = log.remainder.adoption_lsns;
  if (!adoption_lsns.empty() && !options.allow_damaged_pages) {
    return make_error(ErrorCode::kCorruption,
                      "cannot roll forward completely: '{}' and the log '{}' both lack the file "
                      "that 'volume adopt' took at lsn={}; no instance was created; use a newer "
                      "backup, or pass --allow-damaged-pages",
                      options.backup_directory, options.paths.get_log_path(),
                      adoption_lsns.front());
  }
  observer.report_note(fmt::format("rolling forward from lsn={} to lsn={}: page_write_count={}",
                                   reader.get_summary().lsn, log.remainder.end_lsn,
                                   log.remainder.images.size()));
  for (const std::string& range : log.missing_ranges) {
    observer.report_note(fmt::format(
        "missing: the writes {}; their pages are stale unless they were written later", range));
  }
  for (const Lsn lsn : adoption_lsns) {
    observer.report_note(
        fmt::format("missing: the file adopted at lsn={}; its volume is absent, or its pages are "
                    "damaged unless they were written later",
                    lsn));
  }
  const bool is_complete = log.missing_ranges.empty() && !log.remainder.has_format_1_batches;
  return reader.apply_log(options.paths.log_directory, log.ring.instance, log.remainder,
                          is_complete, observer);
}

Status accept_missing_log(const RestoreOptions& options, const BackupRecord& backup,
                          const WitnessRecord& witness, const VolumeObserver& observer) {
  if (!options.allow_stale_pages && may_hide_log(options.paths, backup, witness)) {
    return make_error(ErrorCode::kCorruption,
                      "cannot roll forward: --wal-dir '{}' has no log, so any write from lsn={} on "
                      "would be lost; no instance was created; mount the log's disk, or pass "
                      "--allow-stale-pages to restore the backup alone",
                      options.paths.log_directory, backup.lsn);
  }
  observer.report_note(
      fmt::format("not restored: any write from lsn={} on, because '{}' has no log", backup.lsn,
                  options.paths.log_directory));
  return {};
}

Status restore_volume(const RestoreOptions& options, OfflineReader& reader,
                      const CatalogEntry& volume, std::uint64_t file_version) {
  PAGEPOOL_ASSIGN(const File pages,
                  File::open_path(options.paths.get_pages_path(volume.id),
                                  O_WRONLY | O_CREAT | O_DIRECT, kVolumeFilePermissions));
  PAGEPOOL_TRY(pages.allocate_range(0, volume.page_count * reader.get_page_size()));
  PAGEPOOL_TRY(reader.read_volume(volume, [&](const PageChunk& chunk) -> Status {
    if (!chunk.damaged_page_numbers.empty() && !options.allow_damaged_pages) {
      return make_error(ErrorCode::kCorruption,
                        "cannot restore '{}': page {}:{} is damaged; no instance was created; use "
                        "another backup, or pass --allow-damaged-pages to restore the other pages",
                        options.backup_directory, volume.name.get_text(),
                        chunk.damaged_page_numbers.front());
    }
    return pages.write_at(chunk.first_page_number * reader.get_page_size(), chunk.bytes);
  }));
  PAGEPOOL_TRY(pages.sync_data());
  return create_checksum_file(options.paths, volume.id, reader.get_versions(volume), file_version);
}

// The backups of two instances are from different instants, so the record of a SQLite commit over
// both may be discarded without the instance that decides it. This marks it, after
// restore_volume().
Status mark_sqlite_record(const DataPaths& paths, OfflineReader& reader, const CatalogEntry& volume,
                          Lsn tail_lsn) {
  const std::span<const PageVersion> old_versions = reader.get_versions(volume);
  if (!volume.name.get_text().starts_with(kSqliteRecordPrefix) || old_versions.empty() ||
      old_versions.front().lsn == kDamagedLsn) {
    return {};
  }
  std::vector<std::byte> page(reader.get_page_size());
  PAGEPOOL_TRY(reader.read_bytes(volume, 0, page));
  SqliteFileHeader header;
  std::memcpy(&header, page.data(), sizeof(header));
  if (header.magic != kSqliteFileMagic) return {};
  header.names_other_instance = 0;
  std::memcpy(page.data(), &header, sizeof(header));
  PAGEPOOL_ASSIGN(const File pages, File::open_path(paths.get_pages_path(volume.id), O_WRONLY));
  PAGEPOOL_TRY(pages.write_at(0, page));
  PAGEPOOL_TRY(pages.sync_data());
  std::vector<PageVersion> versions(old_versions.begin(), old_versions.end());
  versions.front() = {tail_lsn - 1, compute_page_checksum(page)};
  return create_checksum_file(paths, volume.id, versions, tail_lsn);
}

// The file exists from before a restore commits its instance until its last step.
std::string get_restore_request_path(const DataPaths& paths) {
  return paths.data_directory + "/restore_request";
}

// Equal texts mean the same command, and no start since it created the instance with `start_epoch`.
std::string format_restore_request(const RestoreOptions& options, const BackupRecord& backup,
                                   std::uint64_t start_epoch) {
  return fmt::format(
      "instance_id={} backup_lsn={} start_epoch={} log_size_bytes={} log_directory={}\n",
      format_instance_id(backup.instance.instance_id), backup.lsn, start_epoch,
      options.log_size_bytes.value_or(0), options.paths.log_directory);
}

Status persist_restore_request(const DataPaths& paths, const std::string& text) {
  PAGEPOOL_ASSIGN(const File file,
                  File::open_path(get_restore_request_path(paths), O_WRONLY | O_CREAT | O_TRUNC));
  return write_durably(file, 0, std::as_bytes(std::span(text)));
}

// The witness comes last, because a repetition would take its new epoch for that of a later log.
Status finish_restore(const DataPaths& paths, const Manifest& manifest) {
  PAGEPOOL_ASSIGN(const auto directory_record, make_directory_record(paths.data_directory));
  if (const Status stored = persist_witness(
          paths.witness_path, {manifest.instance.instance_id, manifest.instance.start_epoch,
                               manifest.tail_lsn, directory_record});
      !stored) {
    return make_error(stored.error().code,
                      "{}; '{}' has the restored pages, so keep it and repeat the command",
                      stored.error().message, paths.data_directory);
  }
  remove_host_witness(make_host_witness_key(paths, manifest.instance.instance_id));
  PAGEPOOL_TRY(record_state_directory(paths));
  PAGEPOOL_TRY(check_host_witness(paths, manifest.instance, manifest.tail_lsn));
  return remove_file(get_restore_request_path(paths));
}

// Completes a restore that failed after it had committed its instance, and refuses any other one.
Result<VolumeSummary> resume_restore(const RestoreOptions& options, const BackupRecord& backup,
                                     const VolumeObserver& observer) {
  const Result<Manifest> manifest = read_manifest(options.paths);
  if (!manifest || read_text_file(get_restore_request_path(options.paths)).value_or("") !=
                       format_restore_request(options, backup, manifest->instance.start_epoch)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "cannot restore into '{}': it contains an instance; start it if an earlier "
                      "restore created it; otherwise move it away, or choose "
                      "an empty directory",
                      options.paths.data_directory);
  }
  observer.report_note("completing an earlier restore of this backup, whose output still applies");
  PAGEPOOL_ASSIGN(const StoppedInstance instance, load_stopped_instance(options.paths));
  PAGEPOOL_ASSIGN(OfflineReader reader, OfflineReader::open_locked_instance(instance));
  PAGEPOOL_ASSIGN(const VolumeSummary summary, reader.verify_volumes(observer));
  PAGEPOOL_TRY(finish_restore(options.paths, instance.manifest));
  return summary;
}

// Returns `entries` with the marker of VolumeIds.
std::vector<CatalogEntry> skip_lost_volume_ids(std::span<const CatalogEntry> entries,
                                               std::uint64_t start_epoch) {
  VolumeIds ids;
  for (const CatalogEntry& entry : entries) ids.record_id(entry.id, entry.is_live());
  std::vector<CatalogEntry> result(entries.begin(), entries.end());
  if (const std::optional<VolumeId> marker_id = ids.choose_marker_id(start_epoch)) {
    const std::uint32_t index = get_volume_index(*marker_id);
    result.resize(std::max<std::size_t>(result.size(), index + 1));
    result[index] = {.id = *marker_id};
  }
  return result;
}

}  // namespace

Result<VolumeSummary> restore_backup(const RestoreOptions& requested_options,
                                     const VolumeObserver& observer) {
  RestoreOptions options = requested_options;
  if (options.paths.state_directory.empty())
    options.paths.state_directory = get_recorded_state_directory({options.backup_directory});
  PAGEPOOL_ASSIGN(const BackupRecord backup, read_backup_record(options.backup_directory));
  PAGEPOOL_ASSIGN(const WitnessRecord witness,
                  read_own_witness(options.paths.witness_path, backup.instance.instance_id));
  PAGEPOOL_ASSIGN(OfflineReader reader, OfflineReader::open_backup(options.backup_directory));
  PAGEPOOL_ASSIGN(const auto directory, lock_directory(options.paths, /*allow_creation=*/true));
  PAGEPOOL_TRY(check_witness_is_unshared(options.paths));
  if (!options.paths.log_directory.empty()) {
    PAGEPOOL_ASSIGN(options.paths.log_directory, resolve_log_directory(options.paths));
  }
  if (directory.has_instance) return resume_restore(options, backup, observer);
  PAGEPOOL_ASSIGN(const auto log, open_surviving_log(options.paths, backup, witness,
                                                     requested_options.paths.log_directory));
  PAGEPOOL_ASSIGN(const Manifest manifest, make_manifest(options, backup, witness, log));
  if (log) {
    PAGEPOOL_TRY(roll_forward(options, *log, reader, observer));
  } else if (!options.paths.log_directory.empty()) {
    PAGEPOOL_TRY(accept_missing_log(options, backup, witness, observer));
  }
  const std::vector<CatalogEntry> entries =
      skip_lost_volume_ids(reader.get_catalog().get_entries(), manifest.instance.start_epoch);
  const std::vector<CatalogEntry> volumes = reader.get_catalog().list_volumes();
  reader.begin_pass(volumes, observer);
  const auto restore_volumes = [&]() -> Status {
    // tail_lsn exceeds the versions of all files from before the restore.
    FileVersions file_versions;
    for (const CatalogEntry& volume : volumes) {
      PAGEPOOL_TRY(restore_volume(options, reader, volume, manifest.tail_lsn));
      if (!log) PAGEPOOL_TRY(mark_sqlite_record(options.paths, reader, volume, manifest.tail_lsn));
      file_versions[get_volume_index(volume.id)] = manifest.tail_lsn;
    }
    const std::string path = get_staging_path(options.paths.get_manifest_path());
    PAGEPOOL_ASSIGN(const bool is_stored, write_file_versions(path, file_versions));
    if (!is_stored) return make_system_error(ENOSPC, "cannot write '{}'", path);
    PAGEPOOL_TRY(copy_initial_volume_ids({options.backup_directory}, options.paths));
    PAGEPOOL_TRY(persist_restore_request(
        options.paths, format_restore_request(options, backup, manifest.instance.start_epoch)));
    if (!log) return {};
    return retain_log_file(options.paths.get_log_path(), log->ring.instance.start_epoch, observer);
  };
  PAGEPOOL_TRY(create_instance(options.paths, manifest, entries, restore_volumes,
                               log ? ExistingLog::kReplace : ExistingLog::kRefuse));
  PAGEPOOL_TRY(finish_restore(options.paths, manifest));
  return reader.get_summary();
}

}  // namespace pagepool
