#pragma once

#include <string>

#include "storage/data_paths.h"
#include "storage/manifest.h"

// A new log is always reachable as get_staging_path() of the log's path. If the log is a symbolic
// link, so is that path, and the new file is beside the link's target, which it then replaces.
namespace pagepool {

// Returns an empty string unless `path` is a symbolic link to an existing file.
[[nodiscard]] std::string find_link_target(const std::string& path);

Status create_staged_log(const DataPaths& paths, const InstanceRecord& record);
// Makes the staged log the log, in one rename.
Status install_staged_log(const DataPaths& paths);
Status remove_staged_log(const DataPaths& paths);

}  // namespace pagepool
