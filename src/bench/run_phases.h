#pragma once

#include "bench/load_context.h"
#include "bench/local_instance.h"
#include "bench/run_result.h"
#include "bench/trace.h"

namespace pagepool::bench {

// Runs preload, warm-up, control, measurement and read-back on an existing volume. `result` holds
// the completed part after a failure.
Status run_phases(const LoadContext& context, LocalInstance& instance, const Trace& trace,
                  RunResult& result);

}  // namespace pagepool::bench
