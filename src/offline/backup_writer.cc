#include "offline/backup_writer.h"

#include <array>
#include <filesystem>

#include "storage/durable_file.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxOpenFileCount = 256;

std::array<std::string, 7> list_backup_data_paths(const DataPaths& paths) {
  return {paths.get_volume_directory(),
          paths.get_catalog_path(0),
          paths.get_catalog_path(1),
          paths.get_initial_volumes_path(),
          get_staging_path(paths.get_initial_volumes_path()),
          paths.get_state_record_path(),
          get_staging_path(paths.get_state_record_path())};
}

Status check_backup_directory(const DataPaths& paths) {
  const std::string& directory = paths.data_directory;
  const std::string staged_path = get_staging_path(get_backup_record_path(directory));
  PAGEPOOL_ASSIGN(const std::vector<std::string> names, list_directory(directory));
  std::set<std::string> unrelated_paths;
  for (const std::string& name : names) {
    if (name != "lost+found") unrelated_paths.insert(fmt::format("{}/{}", directory, name));
  }
  if (unrelated_paths.erase(staged_path) != 0) {
    for (const std::string& path : list_backup_data_paths(paths)) unrelated_paths.erase(path);
  }
  if (unrelated_paths.empty()) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "cannot write a backup to '{}': it is not empty; choose a new directory",
                    directory);
}

}  // namespace

Result<BackupWriter> BackupWriter::create(const std::string& directory,
                                          std::uint32_t page_size_bytes) {
  PAGEPOOL_TRY(create_directory_durably(directory));
  BackupWriter writer;
  writer.paths_.data_directory = directory;
  writer.page_size_bytes_ = page_size_bytes;
  PAGEPOOL_TRY(check_backup_directory(writer.paths_));
  // Fails at once on a file system without O_DIRECT.
  PAGEPOOL_ASSIGN(writer.staged_record_,
                  File::open_path(get_staging_path(get_backup_record_path(directory)),
                                  O_RDWR | O_CREAT | O_DIRECT));
  PAGEPOOL_ASSIGN(const bool is_locked, writer.staged_record_.try_lock(File::LockMode::kExclusive));
  if (!is_locked) {
    return make_error(ErrorCode::kAlreadyExists, "another backup is writing to '{}'", directory);
  }
  PAGEPOOL_TRY(check_backup_directory(writer.paths_));  // Another one may have just completed.
  PAGEPOOL_TRY(sync_directory(directory));
  writer.remove_data_files();
  PAGEPOOL_TRY(create_directory(writer.paths_.get_volume_directory()));
  return writer;
}

// Buffered, so that the kernel merges the repeated writes of a frequently written page.
Result<const File*> BackupWriter::open_pages_file(VolumeId volume_id) {
  if (const auto open = open_files_.find(volume_id); open != open_files_.end())
    return &open->second;
  if (open_files_.size() == kMaxOpenFileCount) open_files_.clear();
  PAGEPOOL_ASSIGN(File file, File::open_path(paths_.get_pages_path(volume_id), O_WRONLY | O_CREAT,
                                             kVolumeFilePermissions));
  created_volumes_.insert(volume_id);
  return &(open_files_[volume_id] = std::move(file));
}

Status BackupWriter::write_pages(PageKey first_key, std::span<const std::byte> bytes) {
  PAGEPOOL_ASSIGN(const File* file, open_pages_file(first_key.volume_id));
  return file->write_at(first_key.page_number * page_size_bytes_, bytes);
}

Status BackupWriter::set_version(PageKey key, PageVersion version, bool is_intact) {
  if (is_intact) {
    damaged_pages_.erase(key);
  } else {
    damaged_pages_.insert(key);
  }
  return versions_.set_version(key, version);
}

Status BackupWriter::discard_pages(const VolumeRecord& record) {
  versions_.truncate_volume(record.id, record.count_retained_pages());
  if (record.is_live() || created_volumes_.erase(record.id) == 0) return {};
  open_files_.erase(record.id);
  return remove_file(paths_.get_pages_path(record.id));
}

Status BackupWriter::finish_volume(const CatalogEntry& volume, VolumeSummary& summary,
                                   const VolumeObserver& observer) {
  const std::span<PageVersion> versions = versions_.get_versions(volume);
  for (PageKey key{volume.id, 0}; key.page_number < volume.page_count; ++key.page_number) {
    PageVersion& version = versions[key.page_number];
    if (version.lsn != kDamagedLsn && !volume.contains_image(key, version.lsn)) version = {};
    if (version.lsn != kUnwrittenLsn && damaged_pages_.contains(key)) {
      version = {kDamagedLsn};
      ++summary.damaged_page_count;
      observer.report_damaged_page(volume.name.get_text(), key.page_number);
    }
  }
  PAGEPOOL_ASSIGN(const File* file, open_pages_file(volume.id));
  PAGEPOOL_TRY(file->set_size(volume.page_count * page_size_bytes_));
  PAGEPOOL_TRY(file->sync_data());
  return create_checksum_file(paths_, volume.id, versions);
}

Result<VolumeSummary> BackupWriter::commit_backup(const Catalog& catalog,
                                                  const BackupRecord& record,
                                                  const VolumeObserver& observer) {
  const std::vector<CatalogEntry> volumes = catalog.list_volumes();
  VolumeSummary summary = summarize_volumes(volumes, record.lsn);
  for (const VolumeId id : created_volumes_) {
    if (catalog.find_volume(id) == nullptr) PAGEPOOL_TRY(remove_file(paths_.get_pages_path(id)));
  }
  for (const CatalogEntry& volume : volumes) PAGEPOOL_TRY(finish_volume(volume, summary, observer));
  PAGEPOOL_TRY(Catalog::create_files(paths_, record.instance.instance_id, catalog.get_entries()));
  PAGEPOOL_TRY(sync_directory(paths_.get_volume_directory()));
  PAGEPOOL_TRY(sync_directory(paths_.data_directory));
  PAGEPOOL_TRY(persist_backup_record(paths_.data_directory, record));
  return summary;
}

void BackupWriter::remove_data_files() const {
  std::error_code ignored_error;
  for (const std::string& path : list_backup_data_paths(paths_))
    std::filesystem::remove_all(path, ignored_error);
}

void BackupWriter::remove_files() {
  std::ignore = remove_file(get_backup_record_path(paths_.data_directory));
  remove_data_files();
  std::ignore = remove_file(staged_record_.get_path());
}

}  // namespace pagepool
