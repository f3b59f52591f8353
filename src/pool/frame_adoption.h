#pragma once

#include <span>
#include <vector>

#include "pool/frame_holder.h"
#include "pool/page_table.h"
#include "pool/stopped_pool.h"

// A start keeps the chunks of its predecessor, and *adopts* the pages in them where they are. It
// compares keys and versions only. The first use of each frame verifies its checksum.
//
// A frame whose leaf is unloaded is resident without an entry. Such frames form one list per leaf,
// through FrameDescriptor::probation_index. An eviction cuts the list, which only costs misses.

namespace pagepool {

// Fences every frame of `pools`, on all CPUs. Returns the frames of the first pool that are
// pinned or could not be fenced in any of them, sorted and without duplicates.
[[nodiscard]] std::vector<FrameIndex> fence_stopped_pools(std::span<const StoppedPool> pools);

// For the supervisor, after recovery and before any other process attaches. Caches each page in the
// first `extent_count` extents of the fenced `source` whose version is the recovered one.
void adopt_frames(const SharedState& shared, const StoppedPool& source, std::uint32_t extent_count);

// For the loader, once the leaf's versions are in the page table. Caches or frees the frames of the
// list that `leaf_state` starts.
void link_adopted_frames(const SharedState& shared, FrameHolder& holder, MapKey leaf_key,
                         std::uint32_t leaf_state);

// Verifies the adopted frame that `record` references, whose bytes are at `frame_data`, or evicts
// its page. Does nothing if the entry has changed. Call it inside a step.
[[gnu::cold]] void verify_adopted_frame(const SharedState& shared, ObservedRecord record,
                                        const std::byte* frame_data);

}  // namespace pagepool
