#pragma once

#include "storage/counter_bound.h"
#include "storage/witness.h"

namespace pagepool {

// Refuses the witness file of another instance. Without a file, the counters are 0.
Result<WitnessRecord> read_own_witness(const std::string& path, const InstanceId& instance_id);

}  // namespace pagepool
