#pragma once

#include <functional>

#include "simulation/scheduler.h"

namespace pagepool::simulation {

// Sends SIGTERM to a supervisor.
void send_stop_signal(Process& supervisor);

// `observer` is called before each SIGKILL that a supervisor sends to a process that is not ending.
void observe_kills(std::function<void(const Process& victim)> observer);

}  // namespace pagepool::simulation
