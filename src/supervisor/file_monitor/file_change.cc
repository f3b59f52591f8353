#include "supervisor/file_monitor/file_change.h"

#include <sys/stat.h>

#include <array>
#include <cerrno>

#include "base/log.h"

namespace pagepool {

FileChange find_file_change(const FileAttributes& expected, const Result<FileAttributes>& actual) {
  if (!actual) {
    const int system_errno = actual.error().system_errno;
    if (system_errno == ENOENT || system_errno == ENOTDIR || system_errno == ELOOP ||
        system_errno == ESTALE) {
      return FileChange::kMissing;
    }
    return system_errno == EACCES ? FileChange::kPermissions : FileChange::kNone;
  }
  if (!actual->is_same_file(expected)) return FileChange::kReplaced;
  if (S_ISREG(expected.mode) && actual->size_bytes < expected.size_bytes)
    return FileChange::kTruncated;
  if ((expected.mode & ~actual->mode & (S_ISDIR(expected.mode) ? 0700 : 0600)) != 0) {
    return FileChange::kPermissions;
  }
  return actual->user_id != expected.user_id ? FileChange::kOwner : FileChange::kNone;
}

std::string describe_file_change(const std::string& path, FileChange change) {
  constexpr std::array kPredicates = {"is unchanged",
                                      "was given another owner",
                                      "is no longer accessible to its owner",
                                      "was removed or renamed",
                                      "was replaced",
                                      "was truncated or overwritten"};
  return fmt::format("'{}' {}", path, kPredicates.at(static_cast<std::size_t>(change)));
}

std::string report_saved_file(const std::string& path, FileChange change) {
  log_warning("saved the {} '{}' as '{}'",
              change == FileChange::kReplaced ? "replaced" : "overwritten", path,
              get_saved_path(path));
  return fmt::format("{}; stop the server, rename '{}' to it and run 'pagepool verify'",
                     describe_file_change(path, change), get_saved_path(path));
}

}  // namespace pagepool
