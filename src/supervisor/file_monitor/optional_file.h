#pragma once

#include <optional>
#include <string>

#include "supervisor/file_monitor/file_change.h"

namespace pagepool {

// One of list_optional_files(). Its writer creates or replaces it at any time, and its reader
// validates it, so any file at its path that the server can use is accepted.
class OptionalFile {
 public:
  OptionalFile(std::string path, std::uint32_t directory_user_id)
      : path_(std::move(path)), directory_user_id_(directory_user_id) {}

  [[nodiscard]] std::optional<FileFinding> check_file();
  // Writes the file again if check_file() found it removed or inaccessible.
  void repair_file();

 private:
  std::string path_;
  std::uint32_t directory_user_id_;
  std::optional<File> file_;  // The last one that was at the path.
  FileAttributes expected_;
  FileChange change_ = FileChange::kNone;
  Status repair_status_;
};

}  // namespace pagepool
