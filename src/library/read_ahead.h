#pragma once

#include <array>
#include <cstdint>

#include "access/page_reader.h"

namespace pagepool::library {

// Detects misses of consecutive pages, and prefetches a window that doubles while they continue.
// Hits cost it nothing: a miss inside the window, or directly after it, continues a sequence.
class ReadAhead {
 public:
  // Inside a step, whenever the read of `key` is pending.
  void handle_miss(PageReader& reader, PageKey key, ReadMode mode);

 private:
  struct Sequence {
    PageKey last_miss{};
    std::uint32_t window_page_count = 0;
  };

  std::array<Sequence, 4> sequences_;  // The most recently used comes first.
};

}  // namespace pagepool::library
