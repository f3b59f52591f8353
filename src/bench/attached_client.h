#pragma once

#include <cstdint>

#include "bench/load_context.h"

namespace pagepool::bench {

enum class ChildKind : std::uint8_t { kBusy, kBulk, kIdle, kPinHolder, kExiting };

// The body of one attached process: issues its share of the load through libpagepool, or nothing
// if `is_idle`, until the run stops or it receives SIGTERM. `fork_index` is unique in the run.
void run_attached_client(const LoadContext& context, std::uint64_t fork_index, ChildKind kind);

}  // namespace pagepool::bench
