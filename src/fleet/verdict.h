#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace pagepool {

// Merges reports of `pagepool bench` into one verdict per promise and one time series; see
// docs/fleet.md. A report that is unreadable, repeated or from an unfinished run makes every
// promise that is not violated inconclusive.
[[nodiscard]] nlohmann::ordered_json merge_reports(const std::vector<std::string>& report_paths);

}  // namespace pagepool
