#pragma once

#include <cstdint>
#include <string>

#include "base/units.h"
#include "layout/file_status.h"
#include "platform/file_attributes.h"
#include "recovery/replaced_files.h"

namespace pagepool {

// The coarsest that a supported file system has.
inline constexpr Duration kFileTimeResolution = std::chrono::seconds(1);

// By rising severity.
enum class FileChange : std::uint8_t {
  kNone,
  kOwner,
  kPermissions,
  kMissing,
  kReplaced,
  kTruncated
};

// Whether the next start would lack the contents of the file.
[[nodiscard]] constexpr bool loses_contents(FileChange change) {
  return change >= FileChange::kMissing;
}

// expected.size_bytes is a minimum. An I/O error is no change: the file's users report it.
[[nodiscard]] FileChange find_file_change(const FileAttributes& expected,
                                          const Result<FileAttributes>& actual);

// Returns a clause whose subject is `path`.
[[nodiscard]] std::string describe_file_change(const std::string& path, FileChange change);

// Logs that the instance's own contents are at get_saved_path(path), and returns the message that
// describes the file from now on.
std::string report_saved_file(const std::string& path, FileChange change);

struct FileFinding {
  bool operator==(const FileFinding&) const = default;

  FileFault fault = FileFault::kNone;
  std::string message;
};

}  // namespace pagepool
