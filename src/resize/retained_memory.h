#pragma once

#include <cstdint>
#include <memory>

#include "registry/pinned_memory.h"

// Returns memory beyond the pool to the kernel, except what pins keep. Only the coordinator does
// that, once no thread of a predecessor is left, and only for frames that nobody can pin any more.

namespace pagepool {

// A writable attachment of one chunk. Before Linux 6.1.149, a hole cannot be punched through an
// inaccessible mapping.
class ChunkReleaser {
 public:
  // Succeeds too if the chunk no longer exists, and then has nothing to release.
  static Result<ChunkReleaser> attach_chunk(const SharedState& shared, std::uint32_t chunk_index);

  // Frees `bytes`, which are inside the chunk, except `pinned_pages`.
  Status release_bytes(PoolBytes bytes, const HugePageSet& pinned_pages) const;

 private:
  ChunkReleaser(const InstanceConfig& config, std::uint64_t offset_bytes)
      : config_(config), offset_bytes_(offset_bytes) {}

  const InstanceConfig& config_;
  std::uint64_t offset_bytes_;  // Of the chunk in the pool.
  std::unique_ptr<SharedSegment> segment_;
};

// Returns the huge pages of `extents` that contain a pinned frame.
[[nodiscard]] HugePageSet find_pinned_huge_pages(const SharedState& shared, ExtentRange extents);

// Records that, of `extents`, exactly `pages` are still allocated.
void record_retained_pages(const SharedState& shared, ExtentRange extents,
                           const HugePageSet& pages);
// Records that all of `extents` may still be allocated.
void record_retained_extents(const SharedState& shared, ExtentRange extents);

// Returns the size of the retained memory from `first_extent` on.
[[nodiscard]] std::uint64_t count_retained_bytes(const SharedState& shared,
                                                 std::uint32_t first_extent);

// Frees retained memory from `first_extent` on that is no longer pinned, until `deadline`.
Status release_retained_memory(const SharedState& shared, std::uint32_t first_extent,
                               TimePoint deadline);

}  // namespace pagepool
