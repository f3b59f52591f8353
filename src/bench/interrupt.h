#pragma once

#include "base/result.h"

namespace pagepool::bench {

// Makes an exit signal end the run in order. A second SIGINT or SIGTERM ends the process.
void install_interrupt_handler();

// Fails once such a signal has arrived.
Status check_interrupt();

}  // namespace pagepool::bench
