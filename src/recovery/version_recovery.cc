#include "recovery/version_recovery.h"

#include <algorithm>

#include "base/log.h"
#include "storage/log_summary.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

// Discards the first batch at or above log.durable_lsn that has a torn image, and its successors.
Status discard_torn_tail(const LogRing& ring, LogScan& log) {
  for (auto batch = log.batches.begin(); batch != log.batches.end(); ++batch) {
    const BatchHeader& header = batch->header;
    if (header.lsn < log.durable_lsn || header.pages.empty()) continue;
    const AlignedBuffer blocks(
        get_batch_block_count(header.pages.size(), ring.instance.page_size_bytes) *
        kBlockSizeBytes);
    PAGEPOOL_TRY(ring.file->read_at(ring.get_offset_bytes(header.lsn), blocks.get_bytes()));
    if (!ring.has_intact_images(header, blocks.get_bytes())) {
      log.end_lsn = header.lsn;
      log.batches.erase(batch, log.batches.end());
      break;
    }
  }
  return {};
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

Result<LogScan> recover_log(const DataPaths& paths, const Manifest& manifest, Lsn known_durable_lsn,
                            IoPipeline& pipeline) {
  LogRing ring{.instance = manifest.instance};
  PAGEPOOL_ASSIGN(ring.file, open_for_direct_reads(paths.get_log_path()));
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
  log.durable_lsn = std::max(
      {log.durable_lsn, known_durable_lsn, witness_lsn, manifest.instance.epoch_start_lsn});
  if (log.end_lsn < log.durable_lsn) {
    return make_error(ErrorCode::kCorruption,
                      "the log '{}' is corrupt: it was durable up to lsn={}, but the batch header "
                      "at lsn={} (offset {}) is lost, so any page could be stale; run 'pagepool "
                      "salvage' or restore a backup",
                      paths.get_log_path(), log.durable_lsn, log.end_lsn,
                      ring.get_offset_bytes(log.end_lsn));
  }
  PAGEPOOL_TRY(discard_torn_tail(ring, log));
  return log;
}

}  // namespace

Result<LogScan> recover_versions(const DataPaths& paths, const Manifest& manifest,
                                 const Catalog& catalog, const StoredRuns& runs,
                                 VersionTable& table, IoBackend io_backend) {
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create(io_backend));
  PAGEPOOL_ASSIGN(
      const std::vector<VersionedPage> logged_pages,
      load_checksum_files(paths, catalog.list_volumes(), manifest.tail_lsn, table, pipeline));
  PAGEPOOL_TRY(runs.apply_versions(catalog, table));
  // A checksum file names only published versions, so it proves that their batches were durable.
  Lsn known_durable_lsn = 0;
  for (const VersionedPage& page : logged_pages) {
    known_durable_lsn = std::max(known_durable_lsn, page.version.lsn + 1);
  }

  PAGEPOOL_ASSIGN(LogScan log, recover_log(paths, manifest, known_durable_lsn, pipeline));
  for (const auto& [header, header_checksum] : log.batches) {
    for (std::size_t index = 0; index < header.pages.size(); ++index) {
      const auto& [key, checksum] = header.pages[index];
      const Lsn lsn = get_image_lsn(header, index, manifest.instance.page_size_bytes);
      const CatalogEntry* volume = catalog.find_volume(key.volume_id);
      if (volume != nullptr && volume->contains_image(key, lsn)) {
        PAGEPOOL_TRY(table.set_version(key, {lsn, checksum}));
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

}  // namespace pagepool
