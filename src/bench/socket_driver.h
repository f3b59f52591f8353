#pragma once

#include <cstdint>
#include <span>
#include <thread>
#include <vector>

#include "bench/request_pipeline.h"

namespace pagepool::bench {

// Starts the threads of the measured load and of the scan. They follow the pauses of the RunState,
// and end after RunState::request_stop() once their replies have arrived.
[[nodiscard]] std::vector<std::jthread> start_socket_load(const LoadContext& context);

// Reads or writes `page_numbers` as fast as the server allows, even while the load is paused. With
// kMeasurement it uses one connection, so that the server sees the pages in order.
Status transfer_pages(const LoadContext& context, LoadPurpose purpose, Operation operation,
                      std::span<const std::uint32_t> page_numbers);

}  // namespace pagepool::bench
