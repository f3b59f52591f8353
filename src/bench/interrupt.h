#pragma once

#include "base/result.h"

namespace pagepool::bench {

// Makes the first SIGINT or SIGTERM end the run in order; a second one ends the process.
void install_interrupt_handler();

// Fails once such a signal has arrived.
Status check_interrupt();

}  // namespace pagepool::bench
