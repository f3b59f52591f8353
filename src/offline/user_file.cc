#include "offline/user_file.h"

#include <linux/magic.h>
#include <sys/file.h>
#include <sys/statfs.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <filesystem>

#include "storage/backup_record.h"
#include "storage/durable_file.h"
#include "storage/group_file.h"
#include "storage/instance_files.h"
#include "storage/log_file.h"

namespace pagepool {
namespace {

bool has_volumes(const std::filesystem::path& directory) {
  const DataPaths paths{directory};
  return File::open_path(paths.get_catalog_path(0), O_PATH) ||
         File::open_path(paths.get_store_path(0), O_PATH);
}

// These refuse a lease whenever their server has not delegated the file.
bool is_on_network_file_system(const File& file) {
  struct statfs status {};
  return ::fstatfs(file.get_descriptor(), &status) == 0 &&
         (status.f_type == NFS_SUPER_MAGIC || status.f_type == CIFS_SUPER_MAGIC ||
          status.f_type == SMB2_SUPER_MAGIC);
}

}  // namespace

bool is_reserved_path(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  const std::filesystem::path directory = resolved.parent_path();
  if (DataPaths{directory.parent_path()}.get_volume_directory() == directory &&
      has_volumes(directory.parent_path())) {
    return true;
  }
  if (!has_volumes(directory)) return read_log_identity(path).has_value();
  const DataPaths paths{directory, directory};
  const auto matches_path = [&](const std::string& reserved_path) {
    return resolved == reserved_path || resolved == get_staging_path(reserved_path);
  };
  return std::ranges::any_of(list_required_files(paths, /*has_segments=*/false), matches_path) ||
         std::ranges::any_of(list_optional_files(paths), matches_path) ||
         matches_path(get_backup_record_path(directory)) ||
         matches_path(get_group_file_path(directory)) || matches_path(paths.get_terms_path());
}

Result<bool> is_file_in_use(const std::string& path) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDONLY));
  const int descriptor = file.get_descriptor();
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(descriptor, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) return true;
  if (::flock(descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return true;
  // The lease ends with the descriptor. Unlike SIGIO, SIGURG is ignored if it is broken first.
  return !is_on_network_file_system(file) && ::fcntl(descriptor, F_SETSIG, SIGURG) == 0 &&
         ::fcntl(descriptor, F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
}

}  // namespace pagepool
