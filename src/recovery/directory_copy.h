#pragma once

#include <string>

#include "storage/directory_record.h"
#include "storage/manifest.h"

// A copy of a data directory has the manifest of its original, which names the original's log.
// These checks keep it from using what still belongs to the original.
namespace pagepool {

// Whether `record` names `data_directory`, under this or an earlier path.
[[nodiscard]] bool is_recorded_directory(const DirectoryRecord& record,
                                         const std::string& data_directory);

// Whether the log was last used by another data directory, wherever that is now.
[[nodiscard]] bool is_copied_directory(const DataPaths& paths);

// Whether the volume directory was created by a copy after the last start.
[[nodiscard]] bool has_new_volume_directory(const DataPaths& paths);

// Fails if paths.get_log_path() is the current log of another data directory than
// paths.data_directory, or if that directory has the same volume directory or spare files.
Status check_log_is_unshared(const DataPaths& paths);

// For a caller that will write the log. Fails if paths.data_directory is a copy at another path
// that still names the separate log of its original, which may have been moved to where it is not
// found.
Status check_log_is_not_inherited(const DataPaths& paths);

// Returns the other data directory that contains paths.log_directory, or an empty string.
[[nodiscard]] std::string find_enclosing_copy(const DataPaths& paths,
                                              const InstanceId& instance_id);

// Fails if the witness file belongs to a data directory at another path that still exists.
Status check_witness_is_unshared(const DataPaths& paths);

}  // namespace pagepool
