#pragma once

namespace pagepool::simulation {

// Runs one random scenario on the current scheduler: several starts of an instance under load and
// faults, each but the last ended by a crash or a power loss. A violation aborts the process.
void run_scenario();

}  // namespace pagepool::simulation
