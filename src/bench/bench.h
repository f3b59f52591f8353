#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/options.h"

namespace pagepool::bench {

// Performs a run and returns the report of docs/benchmarking.md. A failure after the set-up is part
// of the report. The calling process must have one thread; it gets handlers for the exit signals.
Result<nlohmann::ordered_json> run_bench(const BenchOptions& options);

}  // namespace pagepool::bench
