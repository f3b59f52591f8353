#include "recovery/version_recovery.h"

#include <algorithm>

#include "base/log.h"
#include "recovery/replaced_files.h"
#include "storage/commit_file.h"
#include "storage/file_version.h"
#include "storage/log_summary.h"
#include "storage/private_version_table.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

// Returns the LSN of the first batch at or above log.durable_lsn that has a torn image, or the end.
// A batch below `acknowledged_lsn` is repaired if possible, and is otherwise corrupt, not torn.
Result<Lsn> find_torn_tail(const LogRing& ring, const LogScan& log, Lsn acknowledged_lsn = 0) {
  for (const auto& [header, checksum] : log.batches) {
    if (header.lsn < log.durable_lsn) continue;
    Result<bool> verified = ring.verify_stored_images(header);
    if (header.lsn < acknowledged_lsn) continue;
    PAGEPOOL_ASSIGN(const bool is_intact, std::move(verified));
    if (!is_intact) return header.lsn;
  }
  return log.end_lsn;
}

// Returns the LSN that the witness file records as durable, or 0.
Result<Lsn> check_witness(const DataPaths& paths, const InstanceRecord& instance, Lsn end_lsn) {
  PAGEPOOL_ASSIGN(const auto witness, read_witness(paths.witness_path));
  if (!witness) return 0;
  if (witness->instance_id != instance.instance_id) {
    return make_error(ErrorCode::kCorruption,
                      "the witness file '{}' belongs to another instance than '{}'; correct "
                      "--data-dir or --witness-file, or restore a backup of that instance",
                      paths.witness_path, paths.data_directory);
  }
  if (witness->epoch > instance.start_epoch ||
      (witness->epoch == instance.start_epoch && witness->durable_lsn > end_lsn)) {
    return make_error(ErrorCode::kCorruption,
                      "the data directory '{}' (epoch={} lsn={}) is older than the witness file "
                      "'{}' (epoch={} lsn={}); attach the current disk, or run 'pagepool restore'",
                      paths.data_directory, instance.start_epoch, end_lsn, paths.witness_path,
                      witness->epoch, witness->durable_lsn);
  }
  return witness->durable_lsn;
}

Status check_log_is_complete(const DataPaths& paths, const LogRing& ring, const LogScan& log) {
  if (log.end_lsn < log.durable_lsn) {
    return make_error(
        ErrorCode::kCorruption,
        "the log '{}' is corrupt: it was durable up to lsn={}, but the batch header "
        "at lsn={} (offset {}) is lost, so any page could be stale; if it is an older "
        "copy, put the current log back; else run 'pagepool salvage' or restore a backup",
        paths.get_log_path(), log.durable_lsn, log.end_lsn, ring.get_offset_bytes(log.end_lsn));
  }
  return {};
}

Result<LogScan> read_log(const DataPaths& paths, const Manifest& manifest, const LogRing& ring,
                         IoPipeline& pipeline) {
  PAGEPOOL_ASSIGN(LogScan log, scan_log(ring, manifest.tail_lsn, pipeline,
                                        get_log_summary_path(paths.data_directory)));
  PAGEPOOL_ASSIGN(const Lsn witness_lsn, check_witness(paths, manifest.instance, log.end_lsn));
  if (log.epoch > manifest.instance.start_epoch) {
    return make_error(ErrorCode::kCorruption,
                      "the data directory '{}' (epoch={}) is older than the log '{}' (epoch={}); "
                      "attach the current disk, or restore a backup",
                      paths.data_directory, manifest.instance.start_epoch, paths.get_log_path(),
                      log.epoch);
  }
  log.durable_lsn = std::max({log.durable_lsn, witness_lsn, manifest.get_durable_lsn()});
  PAGEPOOL_TRY(check_log_is_complete(paths, ring, log));
  return log;
}

// The volume records below `replayed_lsn` have been applied. The checksum files, which can be read
// only after that, may have proved that the batch there is corrupt and not torn.
Status discard_torn_tail(const LogRing& ring, Lsn replayed_lsn, LogScan& log) {
  Lsn end_lsn = replayed_lsn;
  if (log.durable_lsn > replayed_lsn) {
    PAGEPOOL_ASSIGN(end_lsn, find_torn_tail(ring, log));
  }
  if (end_lsn < log.end_lsn) {
    log_warning(
        "discarding the batches from lsn={} to lsn={}: the first has an invalid image, as "
        "after an interrupted write",
        end_lsn, log.end_lsn);
  }
  std::erase_if(log.batches,
                [&](const DecodedBatch& batch) { return batch.header.lsn >= end_lsn; });
  log.end_lsn = end_lsn;
  if (std::ranges::none_of(log.batches, [&](const DecodedBatch& batch) {
        return batch.header.volume_record && batch.header.lsn >= replayed_lsn;
      })) {
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "the log '{}' is corrupt: the batch at lsn={} before its last volume operation "
                    "has a damaged image; run 'pagepool salvage', which applies both",
                    ring.file->get_path(), replayed_lsn);
}

// A checksum file names only published versions, which the stored `committed_lsn` can trail. It
// trails no published volume record.
void split_uncommitted_batches(Lsn committed_lsn, std::span<const VersionedPage> logged_pages,
                               LogScan& log) {
  Lsn published_lsn = 0;
  for (const VersionedPage& page : logged_pages)
    published_lsn = std::max(published_lsn, page.version.lsn);
  const auto first = std::ranges::find_if(log.batches, [=](const DecodedBatch& batch) {
    return batch.header.lsn >= committed_lsn &&
           (batch.header.lsn > published_lsn || batch.header.volume_record);
  });
  if (first == log.batches.end()) return;
  log.end_lsn = first->header.lsn;
  std::move(first, log.batches.end(), std::back_inserter(log.uncommitted_batches));
  log.batches.erase(first, log.batches.end());
}

}  // namespace

Result<LogScan> recover_versions(const DataPaths& paths, const Manifest& manifest, Catalog& catalog,
                                 const StoredRuns& runs, VersionTable& table, IoBackend io_backend,
                                 std::set<Lsn>* unstored_repair_lsns, Lsn committed_lsn) {
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create(io_backend));
  PAGEPOOL_TRY(check_catalog_is_current(paths, manifest, catalog));
  PAGEPOOL_ASSIGN(LogRing ring, LogRing::open_file(paths.get_log_path(), manifest.instance));
  ring.unstored_repair_lsns = unstored_repair_lsns;
  PAGEPOOL_ASSIGN(LogScan log, read_log(paths, manifest, ring, pipeline));
  PAGEPOOL_ASSIGN(const Lsn acknowledged_lsn,
                  check_host_witness(paths, manifest.instance, log.end_lsn,
                                     read_stored_commit(paths, manifest.instance.start_epoch)));
  PAGEPOOL_ASSIGN(const Lsn replayed_lsn, find_torn_tail(ring, log, acknowledged_lsn));
  for (const auto& [header, checksum] : log.batches) {
    if (header.volume_record && header.lsn < std::min(replayed_lsn, committed_lsn))
      catalog.apply_record(*header.volume_record, header.lsn);
  }

  const std::vector<CatalogEntry> volumes = catalog.list_stored_volumes();
  PAGEPOOL_TRY(check_file_versions(paths, volumes, pipeline));
  PAGEPOOL_ASSIGN(const std::vector<VersionedPage> logged_pages,
                  load_checksum_files(paths, volumes, manifest.tail_lsn, table, pipeline));
  PAGEPOOL_TRY(runs.apply_versions(catalog, table));
  // A checksum file names only published versions, so it proves that their batches were durable.
  for (const VersionedPage& page : logged_pages) {
    log.durable_lsn = std::max(log.durable_lsn, page.version.lsn + 1);
  }
  PAGEPOOL_TRY(check_log_is_complete(paths, ring, log));
  PAGEPOOL_TRY(discard_torn_tail(ring, replayed_lsn, log));
  split_uncommitted_batches(committed_lsn, logged_pages, log);

  for (const auto& [header, header_checksum] : log.batches) {
    for (const LoggedPage& page : list_logged_pages(header, manifest.instance.page_size_bytes)) {
      if (catalog.contains_image(page.key, page.version.lsn)) {
        PAGEPOOL_TRY(table.set_version(page.key, page.version));
      }
    }
  }
  for (const auto& [key, version] : logged_pages) {
    if (table.get_version(key).lsn >= version.lsn) continue;
    log_error("volume_id={} page_number={} is damaged: the log lacks its version {}", key.volume_id,
              key.page_number, version.lsn);
    PAGEPOOL_TRY(table.set_version(key, {kDamagedLsn}));
  }
  return log;
}

Result<LogScan> recover_log(const DataPaths& paths, const Manifest& manifest, const LogRing& ring,
                            IoBackend io_backend, Lsn committed_lsn) {
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create(io_backend));
  PAGEPOOL_ASSIGN(LogScan log, read_log(paths, manifest, ring, pipeline));
  // Only the commit file can show that the manifest and the segments have both gone back.
  StoredCommit commit = read_stored_commit(paths, manifest.instance.start_epoch);
  commit.newest_epoch = read_commit_epoch(paths);
  PAGEPOOL_ASSIGN(const Lsn acknowledged_lsn,
                  check_host_witness(paths, manifest.instance, log.end_lsn, commit));
  PAGEPOOL_ASSIGN(const Lsn end_lsn, find_torn_tail(ring, log, acknowledged_lsn));
  PAGEPOOL_TRY(discard_torn_tail(ring, end_lsn, log));
  split_uncommitted_batches(committed_lsn, {}, log);
  return log;
}

Result<Catalog> recover_catalog(const DataPaths& paths, const Manifest& manifest) {
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open_read_only(paths, manifest.instance.instance_id));
  PAGEPOOL_ASSIGN(const StoredRuns runs, StoredRuns::load(paths, manifest));
  PrivateVersionTable versions;
  PAGEPOOL_TRY(recover_versions(paths, manifest, catalog, runs, versions));
  return catalog;
}

}  // namespace pagepool
