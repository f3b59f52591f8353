#pragma once

#include "platform/host_witness.h"
#include "storage/data_paths.h"

// Where the host witness of an instance is. The data directory names its last state directory, so
// that offline commands need no option, and a start with another one finds the previous witness.
namespace pagepool {

[[nodiscard]] HostWitnessKey make_host_witness_key(const DataPaths& paths,
                                                   const InstanceId& instance_id);

// Creates paths.state_directory, if it is set. Fails if it cannot be one.
Status prepare_state_directory(const DataPaths& paths);

// Stores paths.state_directory, if it is set, in the data directory.
Status record_state_directory(const DataPaths& paths);

}  // namespace pagepool
