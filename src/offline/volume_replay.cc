#include "offline/volume_replay.h"

#include <algorithm>
#include <map>
#include <pagepool/sqlite_format.hpp>
#include <set>

namespace pagepool {
namespace {

FixedString<kMaxVolumeNameLength> choose_recovery_name(const Catalog& catalog, VolumeId volume_id) {
  std::string name = fmt::format("recovered.{}", volume_id);
  while (catalog.find_volume(name) != nullptr) name += '_';
  return FixedString<kMaxVolumeNameLength>(name);
}

// Returns the new name.
std::string assign_recovery_name(Catalog& catalog, const CatalogEntry& volume) {
  VolumeRecord record = volume.make_record().make_successor(volume.page_count);
  record.name = choose_recovery_name(catalog, volume.id);
  catalog.change_entry(record);
  return std::string(record.name.get_text());
}

// A later record gives such a volume its name and size, but not the pages of an adopted file.
void report_unlogged_creations(const Catalog& catalog, const LogRemainder& log,
                               const VolumeObserver& observer) {
  std::set<VolumeId> logged_ids;
  for (const auto& [lsn, record] : log.volume_records) {
    if (!logged_ids.insert(record.id).second || record.sequence == 0 || !record.is_live() ||
        catalog.find_volume(record.id) != nullptr) {
      continue;
    }
    observer.report_note(fmt::format(
        "volume '{}' was created without a record in the log, and has only its logged pages",
        record.name.get_text()));
  }
}

// An image that no record voids belongs to a page that exists, unless its volume was deleted.
void infer_pages(Catalog& catalog, const LogRemainder& log, const VolumeObserver& observer) {
  std::map<VolumeId, std::uint32_t, std::greater<>> page_counts;
  for (const auto& [key, version, extent] : log.images) {
    if (catalog.get_replayed_truncations().voids_image(key, version.lsn)) continue;
    page_counts[key.volume_id] = std::max(page_counts[key.volume_id], key.page_number + 1);
  }
  for (const auto& [id, page_count] : page_counts) {
    const std::span<const CatalogEntry> entries = catalog.get_entries();
    const std::uint32_t index = get_volume_index(id);
    const CatalogEntry entry = index < entries.size() ? entries[index] : CatalogEntry();
    if (id > entry.id) {
      if (entry.is_live())
        observer.report_note(fmt::format("volume '{}' was deleted", entry.name.get_text()));
      const VolumeRecord record{id, VolumeState::kLive, page_count, 0,
                                choose_recovery_name(catalog, id)};
      catalog.change_entry(record);
      observer.report_note(fmt::format(
          "volume '{}' with page_count={} was created without a record in the log; give it its "
          "name and size, or delete it, before clients connect",
          record.name.get_text(), page_count));
    } else if (id == entry.id && entry.is_live() && page_count > entry.page_count) {
      catalog.change_entry(entry.make_record().make_successor(page_count));
      observer.report_note(fmt::format(
          "volume '{}' was extended without a record in the log; it ends with its last logged "
          "page: page_count={}",
          entry.name.get_text(), page_count));
    }
  }
}

// The record that freed a name can be lost. The volume with the newest record keeps the name.
void rename_duplicates(Catalog& catalog, const LogRemainder& log, const VolumeObserver& observer) {
  std::map<VolumeId, Lsn> record_lsns;
  for (const auto& [lsn, record] : log.volume_records) record_lsns[record.id] = lsn;
  std::multimap<Lsn, CatalogEntry, std::greater<>> volumes;
  for (const CatalogEntry& volume : catalog.list_volumes())
    volumes.emplace(record_lsns[volume.id], volume);
  std::set<std::string_view> names;
  for (const auto& [lsn, volume] : volumes) {
    if (names.insert(volume.name.get_text()).second) continue;
    observer.report_note(fmt::format(
        "one of two volumes named '{}' is now '{}', because the log lacks its rename or deletion",
        volume.name.get_text(), assign_recovery_name(catalog, volume)));
  }
}

// The deletion of a journal commits its transaction. A journal that came back after later writes
// would undo a part of them.
void detach_sqlite_journal(Catalog& catalog, const std::set<VolumeId>& written_ids,
                           const CatalogEntry& volume, const VolumeObserver& observer) {
  const std::string name(volume.name.get_text());
  if (!name.starts_with(kSqliteVolumePrefix) || !name.ends_with(kSqliteJournalSuffix)) return;
  const CatalogEntry* database = catalog.find_volume(name.substr(0, name.rfind('-')));
  if (database == nullptr || !written_ids.contains(database->id)) {
    observer.report_note(fmt::format(
        "SQLite will roll back the transaction of '{}', which may have committed after the backup",
        name));
    return;
  }
  observer.report_note(fmt::format(
      "volume '{}' is now '{}', because its database was written after the backup; rename it back "
      "only if that transaction never ended",
      name, assign_recovery_name(catalog, volume)));
}

}  // namespace

void replay_volume_records(Catalog& catalog, const LogRemainder& log,
                           const VolumeObserver& observer) {
  for (const auto& [lsn, record] : log.volume_records) catalog.apply_record(record, lsn);
  rename_duplicates(catalog, log, observer);
}

void roll_catalog_forward(Catalog& catalog, const LogRemainder& log, bool is_complete,
                          const VolumeObserver& observer) {
  const std::vector<CatalogEntry> backup_volumes = catalog.list_volumes();
  report_unlogged_creations(catalog, log, observer);
  replay_volume_records(catalog, log, observer);
  infer_pages(catalog, log, observer);
  if (is_complete) return;
  std::set<VolumeId> written_ids;
  for (const LoggedPage& image : log.images) written_ids.insert(image.key.volume_id);
  for (const CatalogEntry& backup_volume : backup_volumes) {
    if (const CatalogEntry* volume = catalog.find_volume(backup_volume.id))
      detach_sqlite_journal(catalog, written_ids, *volume, observer);
  }
  observer.report_note(
      "the log may lack volume operations: repeat any other creation, resize, rename or deletion "
      "since the backup; pages that such an operation discarded are present again");
}

bool lacks_creation_record(const LogRemainder& log, VolumeId volume_id) {
  return std::ranges::none_of(log.volume_records, [&](const auto& entry) {
    return entry.second.id == volume_id && entry.second.sequence == 0;
  });
}

Status infer_deletions(Catalog& catalog, const DataPaths& paths, const LogRemainder& log,
                       bool allow_all, const VolumeObserver& observer) {
  PAGEPOOL_ASSIGN(const auto listed_names, list_directory(paths.get_volume_directory()));
  const std::set<std::string> names(listed_names.begin(), listed_names.end());
  std::vector<CatalogEntry> volumes = catalog.list_volumes();
  const std::size_t present_count = std::erase_if(volumes, [&](const CatalogEntry& volume) {
    return names.contains(get_pages_file_name(volume.id)) ||
           names.contains(get_checksums_file_name(volume.id));
  });
  if (present_count == 0 && !allow_all) return {};
  std::set<VolumeId> deleted_ids;
  for (const auto& [lsn, record] : log.volume_records) {
    if (!record.is_live()) deleted_ids.insert(record.id);
  }
  for (const CatalogEntry& volume : volumes) {
    if (deleted_ids.contains(volume.id)) continue;
    VolumeRecord record = volume.make_record().make_successor(0);
    record.state = VolumeState::kFree;
    catalog.change_entry(record);
    observer.report_note(
        fmt::format("volume '{}' has no files, and so counts as deleted", volume.name.get_text()));
  }
  return {};
}

}  // namespace pagepool
