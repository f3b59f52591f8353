#pragma once

#include <cstddef>

#include "platform/atomic.h"

namespace pagepool {

// Like copy_shared_bytes(), for a page that is probably not in the processor's caches.
// `size_bytes` is a multiple of 4 KiB; the addresses need no alignment.
#ifdef PAGEPOOL_SIMULATION
inline void copy_shared_page(std::byte* destination, const std::byte* source,
                             std::size_t size_bytes) {
  copy_shared_bytes(destination, source, size_bytes);
}
#else
void copy_shared_page(std::byte* destination, const std::byte* source, std::size_t size_bytes);
#endif

}  // namespace pagepool
