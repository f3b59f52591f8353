#pragma once

#include <span>

#include "pool/stopped_pool.h"

namespace pagepool {

// Frees the frames of `pools` from `first_extent` on, on all CPUs, except the huge pages that
// contain a pinned one. `pools` must include every start that shares one of their chunks.
Status release_stopped_frames(std::span<const StoppedPool> pools, std::uint32_t first_extent);

// Frees all frames in that way, and the descriptors of each pool that has no unfinished step.
Status release_stopped_pools(std::span<const StoppedPool> pools);

}  // namespace pagepool
