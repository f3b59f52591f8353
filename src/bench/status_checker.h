#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "bench/page_checker.h"
#include "bench/server_status.h"

// The checks of P2 and P5.

namespace pagepool::bench {

// Checks a status against one that was received before it was requested.
[[nodiscard]] std::optional<Violation> check_status_order(const PoolStatus& earlier,
                                                          const PoolStatus& later);

// Checks the statuses around a resize, during which no other client resized the pool. `outcome` is
// "committed" or that of a ControlFailure.
[[nodiscard]] std::optional<Violation> check_resize_effect(const PoolStatus& before,
                                                           const PoolStatus& after,
                                                           std::uint64_t target_bytes,
                                                           std::string_view outcome);

// Checks processes that were listed after `generation` had committed.
[[nodiscard]] std::optional<Violation> check_process_generations(
    std::span<const ServerProcess> processes, std::uint64_t generation);

}  // namespace pagepool::bench
