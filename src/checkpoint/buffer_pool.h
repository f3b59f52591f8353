#pragma once

#include <malloc.h>

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "base/units.h"
#include "platform/aligned_buffer.h"

namespace pagepool {

// Its bytes are not reused while a copy exists, such as one in the handler of an overdue read.
struct PooledBuffer {
  std::span<std::byte> bytes;
  std::shared_ptr<const AlignedBuffer> slab;
};

// The checkpointer's memory for sorting and for direct transfers, in huge pages.
class BufferPool {
 public:
  static constexpr std::size_t kSlabSizeBytes = 4 * kMiB;

  // `size_bytes` is a multiple of the block size, and at most kSlabSizeBytes.
  [[nodiscard]] PooledBuffer allocate_buffer(std::size_t size_bytes) {
    if (remainder_.bytes.size() < size_bytes) {
      remainder_ = {};
      const auto slab = std::ranges::find_if(slabs_, is_unused);
      remainder_.slab = slab != slabs_.end() ? *slab
                                             : slabs_.emplace_back(std::make_shared<AlignedBuffer>(
                                                   allocate_huge_buffer(kSlabSizeBytes)));
      remainder_.bytes = remainder_.slab->get_bytes();
    }
    const auto bytes = std::exchange(remainder_.bytes, remainder_.bytes.subspan(size_bytes));
    return {bytes.first(size_bytes), remainder_.slab};
  }

  // Frees unused memory until at most `retained_bytes` remain allocated.
  void release_memory(std::size_t retained_bytes) {
    const std::size_t old_count = slabs_.size();
    for (std::size_t index = old_count;
         index-- != 0 && slabs_.size() * kSlabSizeBytes > retained_bytes;) {
      if (is_unused(slabs_[index]))
        slabs_.erase(slabs_.begin() + static_cast<std::ptrdiff_t>(index));
    }
    // malloc keeps freed slabs once it has raised its threshold for mmap above their size.
    if (slabs_.size() < old_count) ::malloc_trim(0);
  }

 private:
  static bool is_unused(const std::shared_ptr<const AlignedBuffer>& slab) {
    return slab.use_count() == 1;
  }

  std::vector<std::shared_ptr<const AlignedBuffer>> slabs_;
  PooledBuffer remainder_;  // Of the slab from which the last buffer came.
};

}  // namespace pagepool
