#pragma once

#include <cstdint>
#include <string>

#include "recovery/instance_directory.h"

namespace pagepool {

// Copies every logged page to its volume file, switches to an empty log of `block_count` blocks in
// `log_directory`, and updates `instance`. After a crash, either the old or the new log is current.
Status replace_log(StoppedInstance& instance, const std::string& log_directory,
                   std::uint64_t block_count);

}  // namespace pagepool
