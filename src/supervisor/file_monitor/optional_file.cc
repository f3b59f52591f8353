#include "supervisor/file_monitor/optional_file.h"

#include <cerrno>

#include "base/log.h"
#include "supervisor/file_monitor/file_copy.h"

namespace pagepool {

std::optional<FileFinding> OptionalFile::check_file() {
  const Result<FileAttributes> actual = get_file_attributes(path_);
  change_ = FileChange::kNone;
  if (actual && !(file_ && actual->is_same_file(expected_))) {
    Result<File> file = File::open_path(path_, O_RDWR);
    if (!file) {
      if (file.error().code != ErrorCode::kPermissionDenied &&
          file.error().system_errno != EISDIR) {
        return std::nullopt;
      }
      return FileFinding{FileFault::kUnhealthy, file.error().message + "; remove it"};
    }
    file_ = std::move(*file);
    expected_ = *actual;
    expected_.size_bytes = 0;
  }
  // Root creates a file and then gives it to the directory's owner.
  if (actual && actual->user_id == directory_user_id_) expected_.user_id = directory_user_id_;
  if (file_) change_ = find_file_change(expected_, actual);
  if (change_ == FileChange::kNone) {
    repair_status_ = {};
    return std::nullopt;
  }
  const std::string message = describe_file_change(path_, change_);
  if (repair_status_) return FileFinding{FileFault::kNone, message};
  return FileFinding{FileFault::kUnhealthy, fmt::format("{}, and cannot be restored: {}", message,
                                                        repair_status_.error().message)};
}

void OptionalFile::repair_file() {
  if (change_ == FileChange::kNone) return;
  repair_status_ = install_file_copy(*file_, path_);
  if (repair_status_) log_info("restored '{}'", path_);
}

}  // namespace pagepool
