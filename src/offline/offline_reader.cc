#include "offline/offline_reader.h"

#include <set>

#include "base/log.h"
#include "offline/volume_replay.h"
#include "recovery/version_recovery.h"
#include "storage/backup_record.h"
#include "storage/term_history.h"

namespace pagepool {

Result<OfflineReader> OfflineReader::create(const DataPaths& paths, const Manifest& manifest) {
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open_read_only(paths, manifest.instance.instance_id));
  if (manifest.needs_repair || catalog.needs_repair()) {
    log_warning("one copy of the {} in '{}' is damaged or outdated; the other copy is used",
                manifest.needs_repair ? "manifest" : "catalog", paths.data_directory);
  }
  OfflineReader reader(std::move(catalog));
  reader.paths_ = paths;
  reader.page_size_bytes_ = manifest.instance.page_size_bytes;
  PAGEPOOL_ASSIGN(reader.reader_, VolumeReader::create(paths, manifest));
  return reader;
}

Result<OfflineReader> OfflineReader::open(const DataPaths& paths) {
  if (File::open_path(get_backup_record_path(paths.data_directory), O_RDONLY)) {
    return open_backup(paths.data_directory);
  }
  PAGEPOOL_ASSIGN(LockedDirectory directory, lock_directory(paths, /*allow_creation=*/false));
  PAGEPOOL_TRY(read_copy_lsn(paths));
  PAGEPOOL_ASSIGN(const StoppedInstance instance, load_stopped_instance(paths));
  PAGEPOOL_ASSIGN(OfflineReader reader, open_locked_instance(instance));
  reader.directory_ = std::move(directory);
  return reader;
}

Result<OfflineReader> OfflineReader::open_store(const StoppedInstance& instance) {
  if (instance.manifest.needs_repair) {
    log_warning("one copy of the manifest in '{}' is damaged or outdated; the other copy is used",
                instance.paths.data_directory);
  }
  OfflineReader reader(Catalog::create_in_memory({}));
  reader.page_size_bytes_ = instance.manifest.instance.page_size_bytes;
  PAGEPOOL_ASSIGN(reader.store_reader_,
                  StoreReader::open(instance.paths, instance.manifest, reader.versions_));
  const StoppedStore& store = reader.store_reader_->get_store();
  const std::span<const CatalogEntry> entries = store.catalog.get_entries();
  reader.catalog_ = Catalog::create_in_memory({entries.begin(), entries.end()});
  reader.summary_.lsn = store.log.end_lsn;
  return reader;
}

Result<OfflineReader> OfflineReader::open_locked_instance(const StoppedInstance& instance) {
  if (instance.manifest.instance.has_feature(TestFeature::kSegments)) return open_store(instance);
  PAGEPOOL_ASSIGN(OfflineReader reader, create(instance.paths, instance.manifest));
  PAGEPOOL_ASSIGN(const LogScan log,
                  recover_versions(instance.paths, instance.manifest, reader.catalog_,
                                   reader.reader_.get_runs(), reader.versions_));
  reader.summary_.lsn = log.end_lsn;
  return reader;
}

Result<OfflineReader> OfflineReader::open_backup(const std::string& backup_directory) {
  const DataPaths paths{.data_directory = backup_directory};
  PAGEPOOL_ASSIGN(const BackupRecord backup, read_backup_record(backup_directory));
  PAGEPOOL_ASSIGN(OfflineReader reader, create(paths, {backup.instance, backup.lsn}));
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create());
  PAGEPOOL_ASSIGN(const auto newer_pages,
                  load_checksum_files(paths, reader.catalog_.list_volumes(), backup.lsn,
                                      reader.versions_, pipeline));
  if (!newer_pages.empty()) {
    return make_error(ErrorCode::kCorruption, "'{}' belongs to a later backup than lsn={}",
                      paths.get_checksums_path(newer_pages.front().key.volume_id), backup.lsn);
  }
  reader.summary_.lsn = backup.lsn;
  reader.is_backup_ = true;
  return reader;
}

Status OfflineReader::apply_log(const std::string& log_directory, const InstanceRecord& instance,
                                const LogRemainder& log, bool is_complete,
                                const VolumeObserver& observer) {
  paths_.log_directory = log_directory;
  const Manifest manifest{instance, summary_.lsn};
  PAGEPOOL_ASSIGN(StoredRuns runs, StoredRuns::load(paths_, manifest));
  PAGEPOOL_ASSIGN(reader_, VolumeReader::create(paths_, manifest, std::move(runs)));
  reader_.add_logged_pages(log.images);
  std::set<VolumeId> backup_ids;
  for (const CatalogEntry& volume : catalog_.list_volumes()) backup_ids.insert(volume.id);
  roll_catalog_forward(catalog_, log, is_complete, observer);
  for (const CatalogEntry& entry : catalog_.list_replayed_entries()) {
    versions_.truncate_volume(entry.id, catalog_.count_stored_pages(entry.id));
    if (!log.adoption_lsns.empty() && !backup_ids.contains(entry.id) &&
        lacks_creation_record(log, entry.id))
      mark_adopted_pages(entry, log.adoption_lsns.back());
  }
  for (const auto& [key, version, extent] : log.images) {
    if (catalog_.contains_image(key, version.lsn))
      PAGEPOOL_TRY(versions_.set_version(key, version));
  }
  summary_.lsn = log.end_lsn;
  return {};
}

void OfflineReader::mark_adopted_pages(const CatalogEntry& volume, Lsn lsn) {
  for (PageKey key{volume.id, 0}; PageVersion & version : versions_.get_versions(volume)) {
    if (catalog_.contains_image(key, lsn)) version = {kDamagedLsn};
    ++key.page_number;
  }
}

void OfflineReader::begin_pass(std::span<const CatalogEntry> volumes,
                               const VolumeObserver& observer) {
  observer_ = observer;
  summary_ = summarize_volumes(volumes, summary_.lsn);
  completed_page_count_ = 0;
}

Status OfflineReader::read_volume(const CatalogEntry& volume, const ChunkVisitor& visit_chunk) {
  const std::span<PageVersion> versions = versions_.get_versions(volume);
  const auto report_chunk = [&](const PageChunk& chunk) {
    for (const std::uint32_t page_number : chunk.damaged_page_numbers) {
      versions[page_number] = {kDamagedLsn};
      ++summary_.damaged_page_count;
      observer_.report_damaged_page(volume.name.get_text(), page_number);
    }
    completed_page_count_ += chunk.page_count;
    observer_.report_progress(completed_page_count_ * page_size_bytes_,
                              summary_.page_count * page_size_bytes_);
    return visit_chunk(chunk);
  };
  return read_pages(volume.id, versions, report_chunk, 0);
}

Status OfflineReader::read_pages(VolumeId volume_id, std::span<const PageVersion> versions,
                                 const ChunkVisitor& visit_chunk, std::uint64_t first_page_number) {
  if (store_reader_)
    return store_reader_->read_volume(volume_id, versions, visit_chunk, first_page_number);
  return catalog_.count_stored_pages(volume_id) != 0
             ? reader_.read_volume(volume_id, versions, visit_chunk, first_page_number)
             : reader_.read_logged_pages(versions, visit_chunk, first_page_number);
}

Status OfflineReader::read_bytes(const CatalogEntry& volume, std::uint64_t offset_bytes,
                                 std::span<std::byte> destination) {
  const std::uint64_t first_page = offset_bytes / page_size_bytes_;
  const std::uint64_t end_page =
      divide_rounding_up(offset_bytes + destination.size(), page_size_bytes_);
  std::vector<std::byte> pages((end_page - first_page) * page_size_bytes_);
  const auto copy_chunk = [&](const PageChunk& chunk) -> Status {
    if (!chunk.damaged_page_numbers.empty()) {
      return make_error(ErrorCode::kCorruption, "page {}:{} is damaged", volume.name.get_text(),
                        chunk.damaged_page_numbers.front());
    }
    std::ranges::copy(chunk.bytes,
                      &pages[(chunk.first_page_number - first_page) * page_size_bytes_]);
    return {};
  };
  PAGEPOOL_TRY(read_pages(volume.id,
                          get_versions(volume).subspan(first_page, end_page - first_page),
                          copy_chunk, first_page));
  std::ranges::copy(std::span(pages).subspan(offset_bytes % page_size_bytes_, destination.size()),
                    destination.begin());
  return {};
}

Result<VolumeSummary> OfflineReader::verify_volumes(const VolumeObserver& observer) {
  const std::vector<CatalogEntry> volumes = catalog_.list_volumes();
  begin_pass(volumes, observer);
  for (const CatalogEntry& volume : volumes) {
    PAGEPOOL_TRY(read_volume(volume, [](const PageChunk&) { return Status(); }));
  }
  return summary_;
}

Result<VolumeSummary> verify_pages(const DataPaths& paths, const VolumeObserver& observer) {
  PAGEPOOL_ASSIGN(OfflineReader reader, OfflineReader::open(paths));
  return reader.verify_volumes(observer);
}

}  // namespace pagepool
