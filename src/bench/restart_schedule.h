#pragma once

#include "bench/run_control.h"

namespace pagepool::bench {

// Restarts the server --restarts times, and lets the load run for --restart-interval after each.
Status run_restart_schedule(const LoadContext& context, RunControl& control,
                            LocalInstance& instance, RunResult& result);

}  // namespace pagepool::bench
