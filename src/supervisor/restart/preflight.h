#pragma once

#include "supervisor/restart/handover.h"
#include "supervisor/server_options.h"

namespace pagepool {

// Runs in the installed binary while the instance of `handover` serves. Fails if a start with
// `options` would fail after that instance, or would pause requests for long. It changes nothing.
Status check_successor_options(const ServerOptions& options, const Handover& handover);

}  // namespace pagepool
