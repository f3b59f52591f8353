#include "bench/restart_schedule.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "client/control.h"

namespace pagepool::bench {

Status run_restart_schedule(const LoadContext& context, RunControl& control,
                            LocalInstance& instance, RunResult& result) {
  const BenchOptions& options = context.options;
  for (std::uint64_t index = 0; index < options.restart_count; ++index) {
    if (!options.restart_executable.empty()) {
      PAGEPOOL_TRY(instance.install_executable(index % 2 == 0 ? options.restart_executable
                                                              : options.server_executable));
    }
    if (options.restarts_by_kill) {
      context.state.pause_load(context.state.get_epoch());
      instance.kill_server();
      PAGEPOOL_TRY(control.wait_for(Duration::zero()));  // Ends the outage, and records it.
    } else {
      const TimePoint start_time = get_time();
      PAGEPOOL_ASSIGN(const auto reply, restart_server(context.server));
      result.restarts.push_back({{start_time, get_time()}, reply.dump()});
      log_info("restart {} of {}: {}", index + 1, options.restart_count, reply.dump());
    }
    PAGEPOOL_TRY(control.wait_for(options.restart_interval));
  }
  return {};
}

}  // namespace pagepool::bench
