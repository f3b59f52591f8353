#pragma once

#include "layout/connection_table.h"
#include "layout/shared_state.h"
#include "storage/data_paths.h"

namespace pagepool {

// Answers GET /metrics and GET /healthz from shared memory. Returns only after an error.
Status run_metrics_server(int listener, int retirement_socket, const SharedState& shared,
                          const ConnectionTable& connections, const DataPaths& paths);

}  // namespace pagepool
