#pragma once

#include "supervisor/server_options.h"

namespace pagepool {

// Returns --pool-size or its default, in whole extents.
[[nodiscard]] std::uint64_t get_configured_pool_bytes(const ServerOptions& options);

struct ReservedPool {
  SharedSegment segment;  // Not populated.
  PoolRecord record;      // The sizes for this start, with the previous generation.
};

// Chooses the page backing and a size that fits into memory, and sets the pool fields of `config`.
// `previous` is the committed record, or all zeros before the instance exists.
Result<ReservedPool> reserve_pool(const ServerOptions& options, const PoolRecord& previous,
                                  InstanceConfig& config);

}  // namespace pagepool
