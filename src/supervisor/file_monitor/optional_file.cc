#include "supervisor/file_monitor/optional_file.h"

#include <cerrno>

#include "base/log.h"
#include "supervisor/file_monitor/file_copy.h"

namespace pagepool {

std::optional<FileFinding> OptionalFile::check_file() {
  const Result<FileAttributes> actual = get_file_attributes(path_);
  change_ = FileChange::kNone;
  if (actual && (!file_ || (!actual->is_same_file(expected_) && hooks_.accepts_replacement()))) {
    const Status adopted = adopt_file();
    if (adopted || (adopted.error().code != ErrorCode::kPermissionDenied &&
                    adopted.error().system_errno != EISDIR)) {
      return std::nullopt;
    }
    return FileFinding{FileFault::kUnhealthy, adopted.error().message + "; remove it"};
  }
  // Root creates a file and then gives it to the directory's owner.
  if (actual && actual->user_id == directory_user_id_) expected_.user_id = directory_user_id_;
  if (file_) change_ = find_file_change(expected_, actual);
  if (change_ == FileChange::kNone) {
    if (actual) expected_.size_bytes = actual->size_bytes;
    repair_status_ = {};
    return std::nullopt;
  }
  const std::string message = describe_file_change(path_, change_);
  if (repair_status_) return FileFinding{FileFault::kNone, message};
  return FileFinding{FileFault::kUnhealthy, fmt::format("{}, and cannot be restored: {}", message,
                                                        repair_status_.error().message)};
}

Status OptionalFile::adopt_file() {
  PAGEPOOL_ASSIGN(File file, File::open_path(path_, O_RDWR));
  PAGEPOOL_ASSIGN(expected_, get_file_attributes(file));
  file_ = std::move(file);
  return {};
}

Status OptionalFile::restore_file() {
  // What follows a truncation, as by `cp`, is not the instance's.
  if (change_ == FileChange::kTruncated) PAGEPOOL_TRY(file_->set_size(0));
  PAGEPOOL_TRY(install_file_copy(*file_, path_));
  PAGEPOOL_TRY(hooks_.write_contents());
  return adopt_file();
}

void OptionalFile::repair_file() {
  if (change_ == FileChange::kNone) return;
  repair_status_ = restore_file();
  if (repair_status_) log_info("restored '{}'", path_);
}

}  // namespace pagepool
