#include "offline/client_exclusion.h"

#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "platform/file_attributes.h"
#include "storage/durable_file.h"

namespace pagepool {

Status check_volumes_are_unlocked(const DataPaths& paths, std::span<const CatalogEntry> volumes) {
  for (const CatalogEntry& volume : volumes) {
    Result<File> opened = File::open_path(paths.get_pages_path(volume.id), O_RDONLY);
    if (!opened && opened.error().code == ErrorCode::kNotFound) continue;  // Only the log has it.
    PAGEPOOL_ASSIGN(const File file, std::move(opened));
    PAGEPOOL_ASSIGN(const auto lock_index, file.find_lock_of_others(/*min_lock_index=*/0));
    if (!lock_index) continue;
    return make_error(
        ErrorCode::kBusy,
        "volume '{}' is locked: a process still uses it; close its SQLite connections first",
        volume.name.get_text());
  }
  return {};
}

Status replace_volume_directory(const DataPaths& paths) try {
  namespace fs = std::filesystem;
  const std::string directory = fs::canonical(paths.get_volume_directory());
  const fs::path other_directory = get_staging_path(directory);
  fs::remove_all(other_directory);  // An interrupted call leaves only additional names of files.
  fs::create_directory(other_directory, directory);
  for (const fs::path& path : fs::directory_iterator(directory)) {
    fs::create_hard_link(path, other_directory / path.filename());
  }
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(directory));
  PAGEPOOL_ASSIGN(const File replacement, File::open_path(other_directory, O_RDONLY | O_DIRECTORY));
  PAGEPOOL_TRY(copy_file_owner(attributes, replacement));
  PAGEPOOL_TRY(replacement.sync_data());
  if (::renameat2(AT_FDCWD, other_directory.c_str(), AT_FDCWD, directory.c_str(),
                  RENAME_EXCHANGE) != 0) {
    return make_system_error(errno, "cannot exchange '{}' and '{}'", other_directory.string(),
                             directory);
  }
  PAGEPOOL_TRY(sync_directory(get_parent_directory(directory)));
  fs::remove_all(other_directory);
  return {};
} catch (const std::filesystem::filesystem_error& error) {
  return make_system_error(error.code().value(), "cannot replace '{}'",
                           paths.get_volume_directory());
}

}  // namespace pagepool
