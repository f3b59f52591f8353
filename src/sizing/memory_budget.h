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

// Returns --memory-reserve, or its default for the smallest of the host and the cgroups.
[[nodiscard]] std::uint64_t get_memory_reserve(const InstanceConfig& config,
                                               const MemoryLimits& limits);

// Returns the most segments in one sorted run.
[[nodiscard]] std::uint32_t choose_run_size(const InstanceConfig& config,
                                            std::uint64_t segment_count, std::uint64_t pool_bytes,
                                            std::uint64_t available_memory_bytes = UINT64_MAX);

// Returns the checkpointer's sort buffers for a spare file of `segment_count` segments, or those of
// the store's cleaner.
[[nodiscard]] std::uint64_t estimate_sort_memory(const InstanceConfig& config,
                                                 std::uint64_t segment_count,
                                                 std::uint64_t pool_bytes);

// Returns the private memory of `process_count` processes, without the sort buffers.
[[nodiscard]] std::uint64_t estimate_private_memory(std::uint32_t process_count);

// Returns the memory that `extent_count` extents need: frames, descriptors, and the page tables of
// `process_count` processes that have touched all of them.
[[nodiscard]] std::uint64_t estimate_pool_memory(const InstanceConfig& config,
                                                 std::uint32_t extent_count,
                                                 std::uint32_t process_count);

// Returns the memory from which the pool could grow, before its overhead and the reserve.
[[nodiscard]] std::uint64_t get_available_pool_memory(const InstanceConfig& config,
                                                      const MemoryLimits& limits);

// What a start or a grow needs beside the added extents.
struct AdmissionTerms {
  std::uint64_t auxiliary_bytes = 0;  // That the server's processes will allocate.
  std::uint64_t reserve_bytes = 0;    // It replaces that of add_memory_reserve() if it is larger.
  // The pool has had this size. What add_memory_reserve() provides for is then in use already.
  bool is_regrowth = false;
};

// Fails with kResourceExhausted, and names the limit, unless `extent_count` more extents fit into
// `limits` with a reserve left over.
Status check_pool_memory(const InstanceConfig& config, const MemoryLimits& limits,
                         std::uint32_t extent_count, std::uint32_t process_count,
                         const AdmissionTerms& terms = {});

}  // namespace pagepool
