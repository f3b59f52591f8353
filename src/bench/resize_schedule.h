#pragma once

#include <vector>

#include "bench/run_control.h"

namespace pagepool::bench {

// Alternates between the two pool sizes while the load runs, and checks each resize's effect.
Status run_resize_schedule(const LoadContext& context, RunControl& control,
                           const LocalInstance& instance, std::vector<ResizeRecord>& records);

}  // namespace pagepool::bench
