#include "storage/store_shares.h"

#include <algorithm>

#include "base/units.h"
#include "storage/map/mirrored_item.h"
#include "storage/map/table_entries.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kDefaultSparePercent = 35;
constexpr std::uint64_t kWriteBackStepCount = 16;
constexpr std::uint64_t kStoredLeafBytes = 3 * StoreGeometry::kBlockBytes;

// An item that does not fit leaves the end of its segment unused.
std::uint64_t get_mirrored_room_bytes(const StoreGeometry& geometry) {
  const std::uint64_t half_bytes = geometry.get_mirror_offset_bytes();
  return half_bytes - std::min<std::uint64_t>(get_max_item_size_bytes(geometry), half_bytes / 2);
}

std::uint64_t compute_journal_limit(const StoreGeometry& geometry, std::uint64_t map_bytes) {
  if (geometry.slot_block_count >= StoreGeometry::make_default(4 * kKiB).slot_block_count)
    return std::clamp(map_bytes, 16 * kMiB, 256 * kMiB);
  const std::uint64_t room_bytes = get_mirrored_room_bytes(geometry);  // Of a test's segments.
  return std::clamp(map_bytes, room_bytes, 128 * room_bytes);
}

}  // namespace

StoreShares compute_store_shares(const StoreSettings& settings, const StoreContents& contents) {
  const StoreGeometry& geometry = settings.geometry;
  const std::uint64_t segment_bytes = geometry.get_segment_size_bytes();
  const auto count_mirrored_segments = [&](std::uint64_t size_bytes) {
    return divide_rounding_up(size_bytes, get_mirrored_room_bytes(geometry)) + 2;
  };
  const std::uint64_t segment_page_count = std::min<std::uint64_t>(
      StoreGeometry::kSegmentPageCount,
      geometry.slot_block_count * StoreGeometry::kBlockBytes / geometry.page_size_bytes);

  StoreShares shares;
  shares.data_count = divide_rounding_up(contents.page_count, segment_page_count);
  shares.log_count =
      settings.has_log_file ? 0 : settings.log_block_count / geometry.slot_block_count;
  const std::uint64_t requested_count =
      settings.spare_bytes ? *settings.spare_bytes / segment_bytes
                           : divide_rounding_up(shares.data_count * kDefaultSparePercent, 100);

  const std::uint64_t map_bytes = contents.leaf_count * kStoredLeafBytes;
  shares.journal_limit_bytes = compute_journal_limit(geometry, map_bytes);
  shares.journal_count = count_mirrored_segments(shares.journal_limit_bytes);
  const std::uint64_t index_bytes = 32 * (divide_rounding_up(contents.leaf_count, 512) + 16);
  const std::uint64_t segment_table_bytes =
      sizeof(SegmentEntry) * (shares.data_count + shares.log_count + requested_count);
  const std::uint64_t cycle_bytes = sizeof(DirectoryEntry) * contents.leaf_count +
                                    sizeof(VolumeEntry) * contents.volume_count +
                                    kWriteBackStepCount * (index_bytes + segment_table_bytes);
  const std::uint64_t leaf_segment_count = divide_rounding_up(map_bytes * 9 / 8, segment_bytes);
  // Each step of write-back starts a new segment of tables.
  shares.metadata_count = shares.journal_count + count_mirrored_segments(2 * cycle_bytes) +
                          leaf_segment_count + 2 +
                          std::min(kWriteBackStepCount, leaf_segment_count);

  shares.min_spare_count = divide_rounding_up(shares.data_count, 10) +
                           get_space_floor(SpaceUser::kPages, shares.metadata_count) + 1;
  shares.spare_count = std::max(shares.min_spare_count, requested_count);
  return shares;
}

std::uint64_t count_buffered_segments(const StoreSettings& settings, std::uint64_t pool_bytes) {
  const std::uint64_t budget_bytes = pool_bytes * 3 / 16 / (settings.has_log_file ? 2 : 1);
  return std::clamp<std::uint64_t>(budget_bytes / settings.geometry.get_segment_size_bytes(), 1,
                                   std::uint64_t{2} * kCleanerStreamCount);
}

std::uint64_t compute_store_buffer_bytes(const StoreSettings& settings, std::uint64_t pool_bytes) {
  constexpr std::uint64_t kTransferBytes = 16 * kMiB;  // For reads and read-backs.
  const std::uint64_t job_bytes = count_buffered_segments(settings, pool_bytes) *
                                      round_up(settings.geometry.get_segment_size_bytes(), kMiB) +
                                  kTransferBytes;
  return settings.has_log_file ? 2 * job_bytes : job_bytes;
}

}  // namespace pagepool
