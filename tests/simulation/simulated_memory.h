#pragma once

#include <cstdint>
#include <utility>

#include "platform/shared_memory.h"

// Each simulated process maps the shared memory at addresses of its own. Each copy from or to a
// chunk of the pool is checked against what is populated and what that mapping has made accessible.
namespace pagepool::simulation {

// A segment id and an offset, which all processes share; or -1 and an address outside any segment.
using MemoryLocation = std::pair<int, std::uint64_t>;

[[nodiscard]] MemoryLocation locate_memory(const void* address);

// False if the chunk does not exist.
[[nodiscard]] bool is_chunk_populated(SegmentIdentity chunk, std::uint64_t offset_bytes);

// Returns the populated chunks that any process has attached.
[[nodiscard]] std::vector<SegmentIdentity> list_populated_chunks();

// Detaches the current process's segments, as execve(2) does. They exist as long as the result.
[[nodiscard]] std::shared_ptr<void> detach_all_segments();

// Call it when an instance ends. A step that is in progress in one of the existing mappings may
// then access released frames, because its result is discarded. That allocates them again.
void mark_mappings_as_stopped();
[[nodiscard]] bool has_refaulted_blocks();

}  // namespace pagepool::simulation
