#include "storage/map/volume_leaves.h"

#include <algorithm>

#include "storage/map/table.h"

namespace pagepool {
namespace {

std::uint64_t count_leaves_of_volume(const VolumeEntry& volume) {
  const std::uint64_t page_count = volume.is_live() ? volume.page_count : 0;
  return (page_count + kLeafPageCount - 1) / kLeafPageCount;
}

}  // namespace

std::uint64_t count_volume_leaves(std::span<const VolumeEntry> volumes) {
  std::uint64_t leaf_count = 0;
  for (const VolumeEntry& volume : volumes) leaf_count += count_leaves_of_volume(volume);
  return leaf_count;
}

MapKey skip_volume_leaves(std::span<const VolumeEntry> volumes, MapKey first_key,
                          std::uint64_t leaf_count) {
  for (const VolumeEntry& volume : skip_entries_below(volumes, get_key_volume_index(first_key))) {
    const MapKey volume_key = make_map_key(get_volume_index(volume.id), 0);
    const MapKey end_key = volume_key + count_leaves_of_volume(volume) * kLeafPageCount;
    const MapKey key = std::clamp(first_key, volume_key, end_key);
    const std::uint64_t remaining_count = (end_key - key) / kLeafPageCount;
    if (leaf_count < remaining_count) return key + leaf_count * kLeafPageCount;
    leaf_count -= remaining_count;
  }
  return kMapKeyEnd;
}

}  // namespace pagepool
