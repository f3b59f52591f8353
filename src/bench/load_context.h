#pragma once

#include "bench/options.h"
#include "bench/page_checker.h"
#include "bench/run_state.h"
#include "bench/wire_protocol.h"

namespace pagepool::bench {

// What every part of a run works on.
struct LoadContext {
  const BenchOptions& options;
  ClientOptions server;
  ServerKind server_kind;
  PageChecker& checker;
  RunState& state;
  std::vector<int> reserved_cpus;  // Of --reserve-cpus.
};

}  // namespace pagepool::bench
