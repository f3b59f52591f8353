#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace pagepool::bench {

// Returns the main figures of a report from run_bench() as a few lines. The last is the verdict.
[[nodiscard]] std::string format_summary(const nlohmann::ordered_json& report);

}  // namespace pagepool::bench
