#include "storage/volume_ids.h"

#include <algorithm>
#include <limits>

namespace pagepool {
namespace {

constexpr VolumeId kVolumeIdIncrement = 1U << kVolumeIndexBitCount;
// The log index needs 1 plus the index to be lower than every id.
constexpr std::uint32_t kEndIndex = kVolumeIdIncrement - 1;

// To reach an id above a marker, a lost history must have filled or exhausted that many indexes,
// and have deleted a volume for each step of the use count.
constexpr std::uint32_t kSkippedIndexCount = 64;
constexpr std::uint32_t kMinMarkerUseCount = 8192;
constexpr std::uint32_t kMaxMarkerUseCount = 24572;  // The range has a prime size.

}  // namespace

void VolumeIds::record_id(VolumeId volume_id, bool is_live) {
  if (volume_id == 0) return;
  const std::uint32_t index = get_volume_index(volume_id);
  if (index >= last_ids_.size()) last_ids_.resize(index + 1);
  if (last_ids_[index].is_live) --volume_count_;
  const bool was_used = is_used(index);
  last_ids_[index] = {volume_id, is_live};
  const bool extends_range =
      is_used(index) && !is_used(index + 1) && (index == 0 || is_used(index - 1));
  may_have_new_marker_ |= (was_used != is_used(index) && !extends_range) || index + 1 == min_index_;
  if (is_live) {
    ++volume_count_;
  } else if (index >= min_index_) {
    first_free_index_ = std::min(first_free_index_, index);
  }
}

// A member's copy undoes the first use of an index with the use count 0.
bool VolumeIds::is_used(std::uint32_t index) const {
  return index < last_ids_.size() && last_ids_[index].id >= kVolumeIdIncrement;
}

std::uint32_t VolumeIds::find_used_end_index() const {
  std::uint32_t end_index = last_ids_.size();
  while (end_index != 0 && !is_used(end_index - 1)) --end_index;
  return end_index;
}

void VolumeIds::find_marker() {
  std::uint32_t index = find_used_end_index();
  while (index != 0 && is_used(index - 1)) --index;
  first_free_index_ = min_index_ = index == 0 ? 0 : index + 1;
  first_use_count_ =
      index == 0 ? 1 : std::min(last_ids_[index].id / kVolumeIdIncrement, kMaxMarkerUseCount);
  may_have_new_marker_ = false;
}

// An index whose ids are exhausted is never used again.
std::uint32_t VolumeIds::find_available_index(std::uint32_t first_index) const {
  const auto is_available = [](LastId last) {
    return !last.is_live && last.id <= std::numeric_limits<VolumeId>::max() - kVolumeIdIncrement;
  };
  std::uint32_t index = first_index;
  while (index < last_ids_.size() && !is_available(last_ids_[index])) ++index;
  return index;
}

Result<VolumeId> VolumeIds::choose_id() {
  if (may_have_new_marker_) find_marker();
  first_free_index_ = find_available_index(first_free_index_);
  const std::uint32_t index =
      first_free_index_ < kEndIndex ? first_free_index_ : find_available_index(0);
  if (volume_count_ >= kMaxVolumeCount || index >= kEndIndex) {
    return make_error(ErrorCode::kResourceExhausted,
                      "cannot create a volume: no id is free with volume_count={} (limit {})",
                      volume_count_, kMaxVolumeCount);
  }
  return is_used(index) ? last_ids_[index].id + kVolumeIdIncrement
                        : first_use_count_ * kVolumeIdIncrement + index;
}

std::optional<VolumeId> VolumeIds::choose_marker_id(std::uint64_t seed,
                                                    std::uint32_t index_capacity) const {
  const std::uint32_t index = find_used_end_index() + kSkippedIndexCount;
  if (index + 1 >= std::min(index_capacity, kEndIndex)) return std::nullopt;
  // Close seeds give distant use counts.
  constexpr std::uint32_t kRangeSize = kMaxMarkerUseCount - kMinMarkerUseCount + 1;
  constexpr std::uint32_t kSeedMultiplier = 10124;
  const std::uint32_t use_count =
      kMinMarkerUseCount + seed % kRangeSize * kSeedMultiplier % kRangeSize;
  return use_count * kVolumeIdIncrement + index;
}

}  // namespace pagepool
