#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/load_context.h"
#include "bench/run_result.h"

namespace pagepool::bench {

[[nodiscard]] nlohmann::ordered_json build_report(const LoadContext& context,
                                                  const RunResult& result);

}  // namespace pagepool::bench
