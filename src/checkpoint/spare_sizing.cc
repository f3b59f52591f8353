#include "checkpoint/spare_sizing.h"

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

}  // namespace pagepool
