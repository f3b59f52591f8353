#pragma once

#include "platform/memory_limits.h"
#include "supervisor/instance_memory.h"
#include "supervisor/server_options.h"

namespace pagepool {

// Returns --pool-size or its default, in whole extents.
[[nodiscard]] std::uint64_t get_configured_pool_bytes(const ServerOptions& options);

// Sets the fields of `config` that describe the memory of a pool that starts with `pool_bytes`. It
// sets them even if it fails, which means that --huge-pages cannot be met.
Status configure_memory(const ServerOptions& options, const MemoryLimits& limits,
                        std::uint64_t pool_bytes, InstanceConfig& config);

// Calls configure_memory(), and returns sizes that fit into memory, with the previous generation.
// `previous` is the committed record, or all zeros before the instance exists. The memory of
// `chunks` counts as available.
Result<PoolRecord> plan_pool(const ServerOptions& options, const PoolRecord& previous,
                             InstanceConfig& config, const ExistingChunks& chunks = {});

}  // namespace pagepool
