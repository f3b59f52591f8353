#include "offline/client_exclusion.h"

#include <sys/stat.h>

#include <cerrno>
#include <filesystem>

#include "locks/lock_segment.h"
#include "locks/owner_record.h"
#include "platform/confined_path.h"
#include "platform/file_attributes.h"
#include "storage/durable_file.h"

namespace pagepool {
namespace {

Status remove_volume_directory(const std::string& directory) {
  PAGEPOOL_ASSIGN(const auto names, list_directory(directory));
  // An empty one may not have got its owner yet.
  if (!names.empty()) PAGEPOOL_TRY(check_recorded_path(directory));
  for (const std::string& name : names)
    PAGEPOOL_TRY(remove_file(fmt::format("{}/{}", directory, name)));
  return remove_directory(directory);
}

}  // namespace

Status check_volumes_are_unlocked(const DataPaths& paths, const InstanceId& instance_id,
                                  const Catalog& catalog) {
  PAGEPOOL_ASSIGN(const FileAttributes directory,
                  get_file_attributes(paths.get_volume_directory()));
  PAGEPOOL_ASSIGN(const auto segments, LockSegment::list_tables(instance_id, directory));
  if (segments.empty()) return {};
  const std::optional<VolumeId> volume_id = find_locked_volume(segments.front().get_table());
  if (!volume_id) return {};
  const CatalogEntry* const volume = catalog.find_volume(*volume_id);
  return make_error(
      ErrorCode::kBusy,
      "{} is locked: a process still uses it; close its SQLite connections and lock owners first",
      volume != nullptr ? fmt::format("volume '{}'", volume->name.get_text())
                        : fmt::format("the deleted volume_id={}", *volume_id));
}

Status replace_volume_directory(const DataPaths& paths) try {
  const std::string directory = std::filesystem::canonical(paths.get_volume_directory());
  PAGEPOOL_TRY(check_recorded_path(directory));
  const std::string other_directory = get_staging_path(directory);
  // An interrupted call leaves only additional names of files.
  if (get_file_attributes(other_directory)) PAGEPOOL_TRY(remove_volume_directory(other_directory));
  PAGEPOOL_TRY(create_directory(other_directory));
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(directory));
  PAGEPOOL_ASSIGN(const File replacement, File::open_path(other_directory, O_RDONLY | O_DIRECTORY));
  PAGEPOOL_TRY(copy_file_owner(attributes, replacement));
  if (::fchmod(replacement.get_descriptor(), attributes.mode & ALLPERMS) != 0)
    return make_system_error(errno, "cannot set the mode of '{}'", other_directory);
  PAGEPOOL_ASSIGN(const auto names, list_directory(directory));
  for (const std::string& name : names) {
    PAGEPOOL_TRY(link_file(fmt::format("{}/{}", directory, name),
                           fmt::format("{}/{}", other_directory, name)));
  }
  PAGEPOOL_TRY(replacement.sync_data());
  PAGEPOOL_TRY(exchange_files(other_directory, directory));
  PAGEPOOL_TRY(sync_directory(get_parent_directory(directory)));
  return remove_volume_directory(other_directory);
} catch (const std::filesystem::filesystem_error& error) {
  return make_system_error(error.code().value(), "cannot replace '{}'",
                           paths.get_volume_directory());
}

}  // namespace pagepool
