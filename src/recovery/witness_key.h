#pragma once

#include "platform/host_witness.h"
#include "storage/data_paths.h"

// Where the host witness of an instance is. The data directory names its last state directory, so
// that offline commands need no option, and a start with another one finds the previous witness.
namespace pagepool {

[[nodiscard]] HostWitnessKey make_host_witness_key(const DataPaths& paths,
                                                   const InstanceId& instance_id);

// Returns an empty string if paths.data_directory, which can be a backup, names none.
[[nodiscard]] std::string get_recorded_state_directory(const DataPaths& paths);

// Stores paths.state_directory, if it is set, in the data directory.
Status record_state_directory(const DataPaths& paths);

// With the copy, the restore of a backup finds the witness of a lost data directory.
Status copy_state_directory_record(const DataPaths& source, const DataPaths& target);

}  // namespace pagepool
