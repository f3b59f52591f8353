#pragma once

#include <string>

#include "layout/connection_table.h"
#include "layout/shared_state.h"

namespace pagepool {

// Returns the metrics of docs/monitoring.md in the Prometheus text format.
[[nodiscard]] std::string format_metrics(const SharedState& shared,
                                         const ConnectionTable& connections);

}  // namespace pagepool
