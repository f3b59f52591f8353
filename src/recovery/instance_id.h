#pragma once

#include <chrono>

#include "storage/data_paths.h"

namespace pagepool {

[[nodiscard]] std::chrono::milliseconds get_unix_milliseconds();

// Returns the Unix time in milliseconds (6 bytes, most significant first) and 10 random bytes.
[[nodiscard]] InstanceId generate_instance_id();

// Returns the Unix time at which generate_instance_id() returned `instance_id`, by that host's
// clock.
[[nodiscard]] std::chrono::milliseconds get_instance_creation_time(const InstanceId& instance_id);

}  // namespace pagepool
