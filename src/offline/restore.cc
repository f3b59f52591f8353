#include "offline/restore.h"

#include <algorithm>

#include "offline/offline_reader.h"
#include "recovery/instance_id.h"
#include "storage/backup_record.h"
#include "storage/volume_store.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

// The backup cannot know how far the lost instance got, so its age bounds its counters: averaged
// over its life, an instance logs less than 4 MiB, starts less than once and commits less than one
// resize per millisecond. A restored instance starts on that bound and falls behind it again.
constexpr std::uint64_t kMaxLogBlocksPerMillisecond = 1024;
constexpr std::uint64_t kMaxAgeMs = (Lsn{1} << kLsnBitCount) / kMaxLogBlocksPerMillisecond / 4 * 3;

Result<Manifest> make_manifest(const RestoreOptions& options, const BackupRecord& backup) {
  const InstanceRecord& source = backup.instance;
  const std::int64_t age_ms = get_instance_age(source.instance_id).count();
  if (age_ms < backup.instance_age_ms || age_ms > static_cast<std::int64_t>(kMaxAgeMs)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot restore '{}': the system clock is {} s from the time of the backup, "
                      "and page versions are derived from it; correct the clock",
                      options.backup_directory, (age_ms - backup.instance_age_ms) / 1000);
  }
  PAGEPOOL_ASSIGN(const auto stored_witness, read_witness(options.paths.witness_path));
  const WitnessRecord witness = stored_witness.value_or(WitnessRecord{source.instance_id});
  if (witness.instance_id != source.instance_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the witness file '{}' belongs to another instance than the backup '{}'",
                      options.paths.witness_path, options.backup_directory);
  }
  if (options.log_size_bytes) {
    PAGEPOOL_TRY(validate_log_size(*options.log_size_bytes, source.page_size_bytes));
  }

  const auto bound = static_cast<std::uint64_t>(std::max<std::int64_t>(age_ms, 0));
  Manifest manifest{source, backup.lsn, backup.pool};
  manifest.tail_lsn =
      std::max({bound * kMaxLogBlocksPerMillisecond, backup.lsn, witness.durable_lsn});
  manifest.instance.epoch_start_lsn = manifest.tail_lsn;
  manifest.instance.start_epoch = std::max({bound, source.start_epoch, witness.epoch}) + 2;
  manifest.instance.log_block_count =
      options.log_size_bytes ? *options.log_size_bytes / kBlockSizeBytes : source.log_block_count;
  manifest.pool.generation = std::max(bound, backup.pool.generation) + 1;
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
  PAGEPOOL_ASSIGN(const Manifest manifest, make_manifest(options, backup));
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
