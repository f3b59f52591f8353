#pragma once

#include <cstdint>

#include "layout/instance_config.h"
#include "platform/memory_limits.h"

namespace pagepool {

// Returns the kernel's page tables for `process_count` processes that have touched all of a
// mapping.
[[nodiscard]] std::uint64_t estimate_page_tables(PageBacking backing, std::uint64_t size_bytes,
                                                 std::uint32_t process_count);

// Adds what a start or a grow must leave available.
[[nodiscard]] std::uint64_t add_memory_reserve(std::uint64_t size_bytes);

// Returns the memory that `extent_count` extents need: frames, descriptors, and the page tables of
// `process_count` processes that have touched all of them.
[[nodiscard]] std::uint64_t estimate_pool_memory(const InstanceConfig& config,
                                                 std::uint32_t extent_count,
                                                 std::uint32_t process_count);

// Returns the memory from which the pool could grow, before its overhead and the reserve.
[[nodiscard]] std::uint64_t get_available_pool_memory(const InstanceConfig& config,
                                                      const MemoryLimits& limits);

// Fails with kResourceExhausted, and names the limit, unless `extent_count` more extents fit into
// `limits` with a reserve left over.
Status check_pool_memory(const InstanceConfig& config, const MemoryLimits& limits,
                         std::uint32_t extent_count, std::uint32_t process_count);

}  // namespace pagepool
