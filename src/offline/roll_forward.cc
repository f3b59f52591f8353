#include "offline/roll_forward.h"

#include <algorithm>
#include <set>

#include "recovery/directory_copy.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/sqlite_volume.h"

namespace pagepool {
namespace {

// A wal_writer that was just killed needs a moment to exit and release its lock.
constexpr Duration kSurvivingLogLockTimeout = std::chrono::seconds(5);

std::vector<std::string> list_missing_ranges(const SurvivingLog& log, const BackupRecord& backup,
                                             const WitnessRecord& witness) {
  std::vector<std::string> ranges;
  std::ranges::transform(log.remainder.gaps, std::back_inserter(ranges), format_lsn_range);
  const std::uint64_t epoch = log.ring.instance.start_epoch;
  // An empty log may have replaced one that had writes. A replacement adds 2 to the epoch.
  const bool reaches_backup = log.remainder.highest_next_lsn == 0
                                  ? epoch < backup.instance.start_epoch + 2
                                  : log.remainder.highest_next_lsn >= backup.lsn;
  if (!reaches_backup || epoch < std::max(backup.instance.start_epoch, witness.epoch)) {
    ranges.push_back(fmt::format("from lsn={} on, if there were any", log.remainder.end_lsn));
  }
  return ranges;
}

void assign_recovery_name(const Catalog& catalog, CatalogEntry& entry) {
  std::string name = fmt::format("recovered.{}", entry.id);
  while (catalog.find_volume(name) != nullptr) name += '_';
  entry.name = FixedString<kMaxVolumeNameLength>(name);
}

// The deletion of a journal commits its transaction. A journal that came back after later writes
// would undo a part of them.
void detach_sqlite_journal(const Catalog& catalog, const std::set<VolumeId>& written_ids,
                           CatalogEntry& entry, const VolumeObserver& observer) {
  const std::string name(entry.name.get_text());
  if (!name.starts_with(kSqliteVolumePrefix) || !name.ends_with(kSqliteJournalSuffix)) return;
  const CatalogEntry* database = catalog.find_volume(name.substr(0, name.rfind('-')));
  if (database == nullptr || !written_ids.contains(database->id)) {
    observer.report_note(fmt::format(
        "SQLite will roll back the transaction of '{}', which may have committed after the backup",
        name));
    return;
  }
  assign_recovery_name(catalog, entry);
  observer.report_note(fmt::format(
      "volume '{}' is now '{}', because its database was written after the backup; rename it back "
      "only if that transaction never ended",
      name, entry.name.get_text()));
}

}  // namespace

Result<std::optional<SurvivingLog>> open_surviving_log(const DataPaths& paths,
                                                       const BackupRecord& backup,
                                                       const WitnessRecord& witness) {
  if (paths.log_directory.empty()) return std::nullopt;
  const std::string path = paths.get_log_path();
  const auto refuse_log = [&](const std::string& reason) {
    return make_error(ErrorCode::kAlreadyExists,
                      "cannot roll forward from '{}': {}; choose another --wal-dir to restore the "
                      "backup alone",
                      path, reason);
  };
  const Result<LogIdentity> identity = read_log_identity(path);
  if (!identity && identity.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (!identity) return refuse_log(identity.error().message);
  if (identity->instance_id != backup.instance.instance_id) {
    return refuse_log("it belongs to another instance than the backup");
  }
  if (const Status unshared = check_log_is_unshared(paths); !unshared) {
    return refuse_log(unshared.error().message);
  }
  // A log of version 0.1.0 does not name its data directory.
  if (read_manifest({paths.log_directory})) return refuse_log("it is in a data directory");
  PAGEPOOL_ASSIGN(File file, File::open_path(path, O_RDWR | O_DIRECT));
  if (!wait_for_lock(file, 0, kSurvivingLogLockTimeout))
    return refuse_log("a server is writing it");

  SurvivingLog log{{std::make_shared<const File>(std::move(file)), backup.instance}};
  log.ring.instance.log_block_count = identity->block_count;
  log.ring.instance.start_epoch = identity->epoch;
  PAGEPOOL_TRY(validate_manifest(path, {log.ring.instance}));
  log.remainder = search_log(log.ring, backup.lsn, witness.durable_lsn);
  log.missing_ranges = list_missing_ranges(log, backup, witness);
  return log;
}

std::vector<CatalogEntry> infer_catalog_entries(const Catalog& catalog,
                                                std::span<const VersionedPage> images,
                                                const VolumeObserver& observer) {
  std::vector<CatalogEntry> entries(catalog.get_entries().begin(), catalog.get_entries().end());
  std::set<VolumeId> written_ids;
  for (const auto& [key, version] : images) {
    const std::uint32_t index = get_volume_index(key.volume_id);
    if (index >= entries.size()) entries.resize(index + 1);
    CatalogEntry& entry = entries[index];
    if (key.volume_id > entry.id) entry = {key.volume_id, CatalogEntry::State::kLive};
    if (key.volume_id != entry.id || !entry.is_live()) continue;
    entry.page_count = std::max(entry.page_count, key.page_number + 1);
    written_ids.insert(key.volume_id);
  }

  for (const CatalogEntry& old_entry : catalog.list_volumes()) {
    CatalogEntry& entry = entries[get_volume_index(old_entry.id)];
    const std::string_view name = old_entry.name.get_text();
    if (entry.id != old_entry.id) {
      observer.report_note(fmt::format("volume '{}' was deleted after the backup", name));
      continue;
    }
    if (entry.page_count != old_entry.page_count) {
      observer.report_note(fmt::format(
          "volume '{}' was extended after the backup; it ends with its last logged page: "
          "page_count={}",
          name, entry.page_count));
    }
    detach_sqlite_journal(catalog, written_ids, entry, observer);
  }
  for (CatalogEntry& entry : entries) {
    if (!entry.is_live() || catalog.find_volume(entry.id) != nullptr) continue;
    assign_recovery_name(catalog, entry);
    observer.report_note(fmt::format(
        "volume '{}' with page_count={} was created after the backup; give it its name and size, "
        "or delete it, before clients connect",
        entry.name.get_text(), entry.page_count));
  }
  observer.report_note(
      "the log has no volume operations: repeat any other creation, resize, rename or deletion "
      "since the backup; pages that such an operation discarded are present again");
  return entries;
}

}  // namespace pagepool
