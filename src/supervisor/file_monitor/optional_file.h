#pragma once

#include <functional>
#include <optional>
#include <string>

#include "supervisor/file_monitor/file_change.h"

namespace pagepool {

// One of list_optional_files(). Its writer can create it at any time, and never shortens it.
class OptionalFile {
 public:
  struct Hooks {
    // Whether another file that is now at the path can have come from the instance.
    std::function<bool()> accepts_replacement = [] { return false; };
    // Writes what shared memory has of the contents. Otherwise the file's writer refills it.
    std::function<Status()> write_contents = [] { return Status(); };
  };

  OptionalFile(std::string path, std::uint32_t directory_user_id, Hooks hooks)
      : path_(std::move(path)), directory_user_id_(directory_user_id), hooks_(std::move(hooks)) {}

  [[nodiscard]] std::optional<FileFinding> check_file();
  // Writes the file again if check_file() found a change.
  void repair_file();

 private:
  Status adopt_file();
  Status restore_file();

  std::string path_;
  std::uint32_t directory_user_id_;
  Hooks hooks_;
  std::optional<File> file_;  // The last one of the instance that was at the path.
  FileAttributes expected_;
  FileChange change_ = FileChange::kNone;
  Status repair_status_;
};

}  // namespace pagepool
