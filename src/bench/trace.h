#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagepool::bench {

// Blocks are renumbered in the order of their first access, so that the volume has no gaps.
struct Trace {
  std::vector<std::uint32_t> page_numbers;
  std::uint32_t page_count = 0;
};

// Each line of the file is FIRST_BLOCK BLOCK_COUNT, optionally followed by other fields.
Result<Trace> load_trace(const std::string& path);

}  // namespace pagepool::bench
