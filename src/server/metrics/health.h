#pragma once

#include <optional>
#include <string>

#include "layout/connection_table.h"
#include "layout/shared_state.h"
#include "storage/data_paths.h"

namespace pagepool {

// Returns why /healthz fails. A stalled process is replaced within seconds, so only lasting
// conditions count.
[[nodiscard]] std::optional<std::string> find_health_problem(const SharedState& shared,
                                                             const ServerState& server);

// Returns the metrics by which the alert rules detect an outage that no status field shows.
[[nodiscard]] std::string format_health_metrics(const SharedState& shared,
                                                const ServerState& server, const DataPaths& paths);

}  // namespace pagepool
