#include "checkpoint/spare_sizing.h"

#include <cmath>

namespace pagepool {

std::uint64_t choose_spare_limit(const InstanceConfig& config, std::uint64_t volume_bytes,
                                 DiskSpace space) {
  // By default it takes half of what exceeds a tenth, so instances on one file system converge to
  // equal shares.
  const std::uint64_t unused_bytes = config.spare_bytes
                                         ? space.total_bytes / 100
                                         : (space.free_bytes + space.total_bytes / 10) / 2;
  const std::uint64_t fixed_bytes = unused_bytes + choose_index_size(config, 0);
  const std::uint64_t bytes_per_segment =
      config.spare_segment_bytes + choose_index_size(config, 1) - choose_index_size(config, 0);
  const std::uint64_t limit =
      std::min({config.spare_bytes.value_or(choose_default_spare_bytes(volume_bytes)) /
                    config.spare_segment_bytes,
                (space.free_bytes - std::min(space.free_bytes, fixed_bytes)) / bytes_per_segment,
                config.spare_segment_capacity});
  return limit < kMinSpareSegmentCount ? 0 : limit;
}

// Both copies of even the shortest run's index take a block.
std::uint64_t choose_index_size(const InstanceConfig& config, std::uint64_t segment_count) {
  // Each image has two records of 16 bytes, which outlive it by as long again; and as much for the
  // pages that went in place.
  constexpr std::uint64_t kIndexBytesPerSlot = 128;
  return segment_count *
             round_up(config.get_segment_page_count() * kIndexBytesPerSlot, kBlockSizeBytes) +
         config.run_capacity / 8 * kBlockSizeBytes;
}

// With S segments, 2S/R runs of R segments are live, and a batch of R/2 segments reads from each.
// As in any two-pass sort, memory grows with the square root: this R gives reads of a quarter
// segment.
std::uint32_t choose_run_size(const InstanceConfig& config, std::uint64_t segment_count,
                              std::uint64_t pool_bytes, std::uint64_t available_memory_bytes) {
  const auto ideal_count = static_cast<std::uint64_t>(2 * std::sqrt(segment_count));
  const std::uint64_t memory_count =
      std::min(pool_bytes / 8, available_memory_bytes / 4) / config.spare_segment_bytes;
  return std::max<std::uint64_t>(std::min({ideal_count, segment_count / 4, memory_count}), 1);
}

}  // namespace pagepool
