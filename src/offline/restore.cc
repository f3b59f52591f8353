#include "offline/restore.h"

#include <algorithm>

#include "offline/counter_bound.h"
#include "offline/offline_reader.h"
#include "recovery/instance_id.h"
#include "storage/backup_record.h"
#include "storage/volume_store.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

Result<Manifest> make_manifest(const RestoreOptions& options, const BackupRecord& backup,
                               const WitnessRecord& witness) {
  const InstanceRecord& source = backup.instance;
  if (options.log_size_bytes) {
    PAGEPOOL_TRY(validate_log_size(*options.log_size_bytes, source.page_size_bytes));
  }
  const KnownCounters known{std::max(backup.lsn, witness.durable_lsn),
                            std::max(source.start_epoch, witness.epoch), backup.pool.generation,
                            get_instance_creation_time(source.instance_id) +
                                std::chrono::milliseconds(backup.instance_age_ms)};
  PAGEPOOL_ASSIGN(const std::uint64_t tick, choose_counter_bound(known, get_unix_milliseconds()));

  Manifest manifest{source, tick * kLsnsPerTick, backup.pool};
  manifest.instance.epoch_start_lsn = manifest.tail_lsn;
  manifest.instance.start_epoch = tick + 2;
  manifest.instance.log_block_count =
      options.log_size_bytes ? *options.log_size_bytes / kBlockSizeBytes : source.log_block_count;
  manifest.pool.generation = tick + 1;
  manifest.pool.request_id = {};
  return manifest;
}

Status restore_volume(const RestoreOptions& options, OfflineReader& reader,
                      const CatalogEntry& volume) {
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
  return create_checksum_file(options.paths, volume.id, reader.get_versions(volume));
}

}  // namespace

Result<VolumeSummary> restore_backup(const RestoreOptions& options,
                                     const VolumeObserver& observer) {
  PAGEPOOL_ASSIGN(const BackupRecord backup, read_backup_record(options.backup_directory));
  PAGEPOOL_ASSIGN(const WitnessRecord witness,
                  read_own_witness(options.paths.witness_path, backup.instance.instance_id));
  PAGEPOOL_ASSIGN(const Manifest manifest, make_manifest(options, backup, witness));
  PAGEPOOL_ASSIGN(OfflineReader reader, OfflineReader::open_backup(options.backup_directory));
  PAGEPOOL_ASSIGN(const auto directory, lock_directory(options.paths, /*allow_creation=*/true));
  if (directory.has_instance) {
    return make_error(ErrorCode::kAlreadyExists,
                      "cannot restore into '{}': it contains an instance; move it away, or choose "
                      "an empty directory",
                      options.paths.data_directory);
  }
  const std::vector<CatalogEntry> volumes = reader.get_catalog().list_volumes();
  reader.begin_pass(volumes, observer);
  const auto restore_volumes = [&]() -> Status {
    for (const CatalogEntry& volume : volumes)
      PAGEPOOL_TRY(restore_volume(options, reader, volume));
    return {};
  };
  PAGEPOOL_TRY(create_instance(options.paths, manifest, reader.get_catalog().get_entries(),
                               restore_volumes));
  PAGEPOOL_TRY(persist_witness(
      options.paths.witness_path,
      {manifest.instance.instance_id, manifest.instance.start_epoch, manifest.tail_lsn}));
  return reader.get_summary();
}

}  // namespace pagepool
