#pragma once

#include <map>
#include <string>

#include "simulation/workload.h"
#include "supervisor/instance.h"

namespace pagepool::simulation {

// Checks how one supervisor replaces its children.
class StallChecker {
 public:
  StallChecker(Workload& workload, const RunningInstance& instance)
      : workload_(workload), instance_(instance) {}

  // The supervisor calls it after each of its steps.
  void check_processes();

 private:
  [[nodiscard]] bool has_connection_in_system_call() const;
  [[nodiscard]] bool is_log_blocked_by_io() const;

  Workload& workload_;
  const RunningInstance& instance_;
  std::map<std::string, TimePoint> last_running_times_;  // By the name of a service.
};

// Asserts P4 for a page request that has just received its reply.
void check_request_delay(const Workload& workload, TimePoint start_time);

}  // namespace pagepool::simulation
