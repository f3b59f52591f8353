#pragma once

#include "layout/instance_config.h"
#include "simulation/scheduler.h"

namespace pagepool::simulation {

// Returns those of the environment variable PAGEPOOL_TEST_FEATURES.
[[nodiscard]] TestFeatures get_simulated_features();
[[nodiscard]] InstanceConfig draw_config(Scheduler& scheduler);
[[nodiscard]] FaultRates draw_fault_rates(Scheduler& scheduler, bool allows_io_errors);

// Runs one random scenario on the current scheduler: several starts of an instance under load and
// faults, each but the last ended by a crash or a power loss. A violation aborts the process.
void run_scenario();
// The same for a group, with faults of its hosts, its network and its etcd.
void run_group_scenario();

}  // namespace pagepool::simulation
