#pragma once

#include <string>

#include "platform/file.h"
#include "storage/data_paths.h"

namespace pagepool {

[[nodiscard]] inline std::string get_group_file_path(const std::string& data_directory) {
  return data_directory + "/group";
}

// Whether the data directory belongs to a group, whose other members may have newer pages.
inline Result<bool> is_member_directory(const DataPaths& paths) {
  const Result<File> file = File::open_path(get_group_file_path(paths.data_directory), O_PATH);
  if (!file && file.error().code != ErrorCode::kNotFound) return Failure(file.error());
  return file.has_value();
}

}  // namespace pagepool
