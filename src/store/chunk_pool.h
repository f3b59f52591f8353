#pragma once

#include <malloc.h>

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/units.h"
#include "platform/aligned_buffer.h"

namespace pagepool {

// The buffer of one direct transfer. Its bytes are not reused while a copy of `owner` exists, such
// as one in the handler of an overdue transfer.
struct TransferBuffer {
  std::span<std::byte> bytes;
  std::shared_ptr<const void> owner;
};

[[nodiscard]] inline TransferBuffer allocate_transfer_buffer(std::size_t size_bytes) {
  const auto buffer = std::make_shared<const AlignedBuffer>(size_bytes);
  return {buffer->get_bytes(), buffer};
}

// Buffers for the largest transfers, in huge pages. A stuck transfer holds only its own chunk.
class ChunkPool {
 public:
  static constexpr std::size_t kChunkSizeBytes = kMiB;

  // `size_bytes` is at most kChunkSizeBytes.
  [[nodiscard]] TransferBuffer allocate_chunk(std::size_t size_bytes) {
    for (const Slab& slab : slabs_) {
      for (std::size_t index = 0; index < slab.owners.size(); ++index) {
        if (slab.owners[index].use_count() == 1)
          return {slab.bytes.subspan(index * kChunkSizeBytes, size_bytes), slab.owners[index]};
      }
    }
    const auto buffer = std::make_shared<const AlignedBuffer>(allocate_huge_buffer(kSlabSizeBytes));
    Slab& slab = slabs_.emplace_back(Slab{buffer->get_bytes()});
    for (auto& owner : slab.owners) owner = std::make_shared<SlabReference>(buffer);
    return {slab.bytes.first(size_bytes), slab.owners[0]};
  }

  // Frees unused memory until at most `retained_bytes` remain allocated.
  void release_memory(std::size_t retained_bytes) {
    const std::size_t old_count = slabs_.size();
    for (std::size_t index = old_count; index-- != 0 && get_size_bytes() > retained_bytes;) {
      if (std::ranges::all_of(slabs_[index].owners, [](auto& o) { return o.use_count() == 1; }))
        slabs_.erase(slabs_.begin() + static_cast<std::ptrdiff_t>(index));
    }
    // malloc keeps freed slabs once it has raised its threshold for mmap above their size.
    if (slabs_.size() < old_count) ::malloc_trim(0);
  }

  [[nodiscard]] std::size_t get_size_bytes() const { return slabs_.size() * kSlabSizeBytes; }

 private:
  static constexpr std::size_t kSlabSizeBytes = 2 * kMiB;

  using SlabReference = std::shared_ptr<const AlignedBuffer>;
  struct Slab {
    std::span<std::byte> bytes;
    std::array<std::shared_ptr<SlabReference>, kSlabSizeBytes / kChunkSizeBytes> owners;
  };

  std::vector<Slab> slabs_;
};

}  // namespace pagepool
