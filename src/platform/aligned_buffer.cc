#include "platform/aligned_buffer.h"

#include <sys/mman.h>

#include "platform/shared_memory.h"

namespace pagepool {

AlignedBuffer allocate_huge_buffer(std::size_t min_size_bytes) {
  AlignedBuffer buffer(round_up(min_size_bytes, kHugePageSizeBytes), kHugePageSizeBytes);
  // Only advice: without transparent huge pages the buffer works as well, but slower.
  ::madvise(buffer.get_bytes().data(), buffer.get_bytes().size(), MADV_HUGEPAGE);
  return buffer;
}

}  // namespace pagepool
