#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "client/control.h"
#include "fleet/fleet.h"

// Operations on every host at once. Each returns a report with "host_count", "failed_count",
// "refused_count" (the failures that are refusals) and "hosts", which has one object with "address"
// and "outcome" per host.

namespace pagepool {

// A host's outcome is "ok", with its "status", or "unreachable" or "error", with a "message".
[[nodiscard]] nlohmann::ordered_json collect_fleet_status(const Fleet& fleet,
                                                          std::size_t concurrency_limit);

using FleetProgress = std::function<void(std::size_t finished_count)>;

// A host's object has the fields of the server's reply, or those of ControlFailure. Calls to
// `report_progress` are serialized.
[[nodiscard]] nlohmann::ordered_json resize_fleet(const Fleet& fleet, std::size_t concurrency_limit,
                                                  const ResizeArguments& arguments,
                                                  const FleetProgress& report_progress);

// The same for POOL.RESTART. The first host restarts alone. After a failure, the hosts that have
// not begun get the outcome "skipped", which does not count as a failure.
[[nodiscard]] nlohmann::ordered_json restart_fleet(const Fleet& fleet,
                                                   std::size_t concurrency_limit,
                                                   const FleetProgress& report_progress);

}  // namespace pagepool
