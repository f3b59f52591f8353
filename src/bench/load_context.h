#pragma once

#include "bench/options.h"
#include "bench/page_checker.h"
#include "bench/primary_monitor.h"
#include "bench/run_state.h"
#include "bench/wire_protocol.h"

namespace pagepool::bench {

// What every part of a run works on.
struct LoadContext {
  // Returns the server for pages and volumes. `server` gets the commands about its pool.
  [[nodiscard]] ClientOptions get_page_server() const {
    ClientOptions page_server = server;
    if (primary != nullptr) page_server.address = primary->get_address();
    return page_server;
  }

  const BenchOptions& options;
  ClientOptions server;
  ServerKind server_kind;
  PageChecker& checker;
  RunState& state;
  std::vector<int> reserved_cpus;     // Of --reserve-cpus.
  PrimaryMonitor* primary = nullptr;  // Set for a group.
};

}  // namespace pagepool::bench
