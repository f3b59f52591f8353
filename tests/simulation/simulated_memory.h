#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace pagepool::simulation {

// The pool segment. Each copy from or to it is checked against what is populated and against what
// the current process has made accessible.
struct PoolMemory {
  std::span<std::byte> range;
  std::vector<bool> populated_blocks;
};

PoolMemory& get_pool_memory();

// Returns zeroed memory that is never freed.
std::span<std::byte> allocate_segment(std::size_t size_bytes);

}  // namespace pagepool::simulation
