#pragma once

#include <cstdint>

#include "base/result.h"

namespace pagepool {

// The supervisor's descriptors that belong to neither a worker nor a client.
inline constexpr std::uint64_t kReservedDescriptorCount = 64;

// Raises the soft limits for descriptors, processes and locked memory to the hard limits. Fails if
// `worker_count` workers would leave too few descriptors for clients.
Status raise_resource_limits(std::uint32_t worker_count);

// Returns how many workers fit into the descriptor limit beside the descriptors of clients.
[[nodiscard]] std::uint32_t count_possible_workers(std::uint64_t client_descriptor_count);

}  // namespace pagepool
