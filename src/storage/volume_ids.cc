#include "storage/volume_ids.h"

#include <algorithm>
#include <limits>

namespace pagepool {
namespace {

constexpr VolumeId kVolumeIdIncrement = 1U << kVolumeIndexBitCount;

}  // namespace

void VolumeIds::record_id(VolumeId volume_id, bool is_live) {
  if (volume_id == 0) return;
  const std::uint32_t index = get_volume_index(volume_id);
  if (index >= last_ids_.size()) last_ids_.resize(index + 1);
  if (last_ids_[index].is_live) --volume_count_;
  last_ids_[index] = {volume_id, is_live};
  if (is_live) {
    ++volume_count_;
  } else {
    first_free_index_ = std::min(first_free_index_, index);
  }
}

Result<VolumeId> VolumeIds::choose_id() {
  // An index whose ids are exhausted is never used again.
  const auto is_available = [](LastId last) {
    return !last.is_live && last.id <= std::numeric_limits<VolumeId>::max() - kVolumeIdIncrement;
  };
  std::uint32_t& index = first_free_index_;
  while (index < last_ids_.size() && !is_available(last_ids_[index])) ++index;
  // The log index needs 1 plus the index to be lower than every id.
  if (volume_count_ >= kMaxVolumeCount || index + 1 >= kVolumeIdIncrement) {
    return make_error(ErrorCode::kResourceExhausted,
                      "cannot create a volume: no id is free with volume_count={} (limit {})",
                      volume_count_, kMaxVolumeCount);
  }
  const VolumeId last_id = index < last_ids_.size() ? last_ids_[index].id : 0;
  return std::max(last_id, index) + kVolumeIdIncrement;
}

}  // namespace pagepool
