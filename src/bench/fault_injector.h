#pragma once

#include <cstdint>
#include <map>
#include <stop_token>
#include <string>

#include "bench/load_context.h"
#include "bench/local_instance.h"

// Process faults. Only descendants of this process ever receive a signal.

namespace pagepool::bench {

// By name, such as "kill_worker".
using FaultCounts = std::map<std::string, std::uint64_t>;

// Injects the kills, stops and worker count changes of the options until `stop` is requested, and
// then continues the stopped processes.
void inject_faults(const std::stop_token& stop, const LoadContext& context, FaultCounts& counts);

// Fails if a fault names a role that no process of the server has.
Status check_fault_roles(const LoadContext& context);

// Kills the instance in a chosen phase of a resize. Some phases last for microseconds, so it runs
// the coordinator in short steps and reads the status while the coordinator is stopped.
class PhaseKiller {
 public:
  static Result<PhaseKiller> connect(const ClientOptions& server);

  // Pauses the load just before the kill. Returns false if `stop` is requested first.
  bool kill_in_phase(const std::stop_token& stop, std::string_view phase, RunState& state,
                     const LocalInstance& instance);

 private:
  PhaseKiller(Client client, FileDescriptor coordinator)
      : client_(std::move(client)), coordinator_(std::move(coordinator)) {}

  Client client_;
  FileDescriptor coordinator_;  // A pidfd.
};

}  // namespace pagepool::bench
