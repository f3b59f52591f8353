#pragma once

#include <string>

#include "layout/connection_table.h"
#include "layout/shared_state.h"

namespace pagepool {

// The replies to POOL.STATUS, INFO, POOL.PROCESSES and VOLUME.LIST.
[[nodiscard]] std::string format_status_json(const SharedState& shared,
                                             const ConnectionTable& connections);
[[nodiscard]] std::string format_status_info(const SharedState& shared,
                                             const ConnectionTable& connections);
[[nodiscard]] std::string format_processes_json(const SharedState& shared,
                                                const ConnectionTable& connections);
[[nodiscard]] std::string format_volumes_json(const SharedState& shared);

}  // namespace pagepool
