#pragma once

#include <chrono>

#include "storage/data_paths.h"

namespace pagepool {

// Returns the Unix time in milliseconds (6 bytes, most significant first) and 10 random bytes.
[[nodiscard]] InstanceId generate_instance_id();

// Returns the time since generate_instance_id() returned `instance_id`, by the system clock.
[[nodiscard]] std::chrono::milliseconds get_instance_age(const InstanceId& instance_id);

}  // namespace pagepool
