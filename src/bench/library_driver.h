#pragma once

#include "bench/load_context.h"

namespace pagepool::bench {

// Forks a process that, like a database's parent process, keeps the attached processes running and
// replaces each one that ends. Returns its pid; it exits after RunState::request_stop(). The
// calling process must have one thread.
Result<int> start_library_load(const LoadContext& context);

}  // namespace pagepool::bench
