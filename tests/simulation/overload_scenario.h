#pragma once

#include "layout/instance_config.h"

namespace pagepool::simulation {

// Writes faster than the volume files can take, without a fault, and checks that writes keep
// completing whichever capacity runs out. Call it in a simulated process; it ends the run.
void run_overload_scenario(InstanceConfig config);

}  // namespace pagepool::simulation
