#include "recovery/initial_volumes.h"

#include <algorithm>
#include <map>
#include <sstream>

#include "base/log.h"
#include "storage/durable_file.h"
#include "storage/repeated_reads.h"
#include "storage/reserve_file.h"
#include "storage/space_reservation.h"

namespace pagepool {
namespace {

using InitialVolumeIds = std::map<std::string, VolumeId>;  // 0 if the id is unknown.

constexpr std::uint64_t kMaxInitialVolumeFileBytes = 16 * kMiB;

Result<InitialVolumeIds> read_initial_volume_ids(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_initial_volumes_path(), O_RDONLY));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  std::string text(std::min(size_bytes, kMaxInitialVolumeFileBytes), ' ');
  PAGEPOOL_TRY(read_with_retries(file, 0, std::as_writable_bytes(std::span(text))));
  InitialVolumeIds ids;
  std::istringstream lines(text);
  for (std::string name, id_text; std::getline(std::getline(lines, name, ':'), id_text);) {
    PAGEPOOL_ASSIGN(ids[name], parse_unsigned(id_text));
  }
  return ids;
}

Status write_initial_volume_ids(const DataPaths& paths, const InitialVolumeIds& ids) {
  std::string text;
  for (const auto& [name, id] : ids) text += fmt::format("{}:{}\n", name, id);
  const std::string path = paths.get_initial_volumes_path();
  PAGEPOOL_ASSIGN(const File file,
                  File::open_path(get_staging_path(path), O_WRONLY | O_CREAT | O_TRUNC));
  if (!text.empty()) PAGEPOOL_TRY(write_durably(file, 0, std::as_bytes(std::span(text))));
  return commit_staged_file(path);
}

// The catalog does not tell a rename from a resize. So this accepts each changed volume, unless it
// had only one change, one of `volumes` has its name and another size, and no missing one its size.
bool may_have_renamed_volume(const Catalog& catalog, const std::vector<InitialVolume>& volumes,
                             std::uint32_t page_size_bytes) {
  return std::ranges::any_of(catalog.get_entries(), [&](const CatalogEntry& entry) {
    if (!entry.is_live() || entry.sequence == 0) return false;
    constexpr std::uint32_t kMaxSequenceAfterOneChange = 3;
    if (entry.sequence > kMaxSequenceAfterOneChange) return true;
    const auto suggests_rename = [&](const InitialVolume& volume) {
      const CatalogEntry* const named_entry = catalog.find_volume(volume.name);
      return (named_entry == nullptr || named_entry->id == entry.id) &&
             count_volume_pages(volume.size_bytes, page_size_bytes) == entry.page_count;
    };
    return std::ranges::count(volumes, entry.name.get_text(), &InitialVolume::name) == 0 ||
           std::ranges::any_of(volumes, suggests_rename);
  });
}

bool has_deleted_volume(const Catalog& catalog) {
  return std::ranges::any_of(catalog.get_entries(), [](const CatalogEntry& entry) {
    return !entry.is_live() && entry.id != 0;
  });
}

// Whether the file exists, but cannot be read or parsed.
bool is_unusable(const Result<InitialVolumeIds>& ids) {
  return !ids && ids.error().code != ErrorCode::kNotFound;
}

bool needs_creation(const std::string& name, const Catalog& catalog,
                    const Result<InitialVolumeIds>& ids, bool is_restart) {
  if (catalog.find_volume(name) != nullptr) return false;
  if (!ids) return (!is_restart && !is_unusable(ids)) || !has_deleted_volume(catalog);
  const auto entry = ids->find(name);
  if (entry == ids->end()) return true;
  return !is_restart && entry->second != 0 && catalog.find_volume(entry->second) == nullptr;
}

}  // namespace

Status create_initial_volumes(
    const DataPaths& paths, const Catalog& catalog,
    const std::function<Status(std::string_view, std::uint32_t)>& create_volume,
    std::uint32_t page_size_bytes, const std::vector<InitialVolume>& volumes, bool is_restart) {
  const Result<InitialVolumeIds> previous_ids = read_initial_volume_ids(paths);
  if (is_unusable(previous_ids)) log_warning("{}", previous_ids.error().message);
  InitialVolumeIds ids = previous_ids.value_or(InitialVolumeIds());
  // Releases before 0.5.0 stored no ids, so the previous start may have had any of these names.
  const bool may_be_renamed =
      !previous_ids && may_have_renamed_volume(catalog, volumes, page_size_bytes);
  for (const auto& [name, size_bytes] : volumes) {
    if (!may_be_renamed && needs_creation(name, catalog, previous_ids, is_restart)) {
      PAGEPOOL_ASSIGN(const auto page_count, count_volume_pages(size_bytes, page_size_bytes));
      PAGEPOOL_TRY(create_volume(name, page_count));
    }
    VolumeId& id = ids[name];
    if (const CatalogEntry* entry = catalog.find_volume(name)) {
      id = entry->id;
    } else {
      log_warning(
          "--volume does not create '{}', which may have been renamed or deleted; remove the "
          "option, or use 'pagepool volume create'",
          name);
    }
  }
  // An unreadable file may become readable again.
  if (previous_ids ? ids == *previous_ids : is_media_errno(previous_ids.error().system_errno))
    return {};
  const Status status =
      run_with_reserve(paths, [&] { return write_initial_volume_ids(paths, ids); });
  if (!status)
    log_warning("{}; the next start may create a renamed --volume again", status.error().message);
  return {};
}

Status copy_initial_volume_ids(const DataPaths& source, const DataPaths& target) {
  const Result<InitialVolumeIds> ids = read_initial_volume_ids(source);
  if (ids) return write_initial_volume_ids(target, *ids);
  if (!is_media_errno(ids.error().system_errno)) return {};
  return make_error(ErrorCode::kIo, "{}; if that persists, remove the file and restart the server",
                    ids.error().message);
}

std::uint64_t estimate_initial_volume_space(const DataPaths& paths, const Catalog& catalog,
                                            const std::vector<InitialVolume>& volumes,
                                            bool is_restart) {
  const Result<InitialVolumeIds> ids = read_initial_volume_ids(paths);
  std::uint64_t total_bytes = 0;
  for (const auto& [name, size_bytes] : volumes) {
    if (needs_creation(name, catalog, ids, is_restart))
      total_bytes += estimate_volume_space(size_bytes);
  }
  return total_bytes;
}

}  // namespace pagepool
