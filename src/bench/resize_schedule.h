#pragma once

#include "bench/run_control.h"

namespace pagepool::bench {

// Alternates between the two pool sizes while the load runs, and checks each resize's effect.
// Appends the resizes, and the controls between them, to `result`.
Status run_resize_schedule(const LoadContext& context, RunControl& control,
                           const LocalInstance& instance, RunResult& result);

}  // namespace pagepool::bench
