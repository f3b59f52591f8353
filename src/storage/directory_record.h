#pragma once

#include <filesystem>
#include <string>

#include "base/fixed_string.h"
#include "platform/file_attributes.h"

namespace pagepool {

// Names the data directory to which a log or a witness file belongs, so that a copy of that
// directory can be told from the original. All-zero bytes mean that it is unknown.
struct DirectoryRecord {
  FileIdentity identity;
  FixedString<3999> path;
};

inline Result<DirectoryRecord> make_directory_record(const std::string& data_directory) {
  PAGEPOOL_ASSIGN(const File directory, File::open_path(data_directory, O_RDONLY | O_DIRECTORY));
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(directory));
  std::error_code error;
  const std::string path = std::filesystem::absolute(data_directory, error);
  if (error) return make_system_error(error.value(), "cannot resolve '{}'", data_directory);
  return DirectoryRecord{attributes.identity, decltype(DirectoryRecord::path)(path)};
}

}  // namespace pagepool
