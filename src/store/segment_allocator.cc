#include "store/segment_allocator.h"

#include <algorithm>

#include "base/check.h"
#include "base/units.h"
#include "storage/map/mirrored_item.h"
#include "storage/map/segment_summary.h"

namespace pagepool {

// The summary's footer and its padding to a block take up to two blocks.
std::uint32_t get_segment_capacity_bytes(const StoreGeometry& geometry) {
  return static_cast<std::uint32_t>(geometry.get_segment_size_bytes() -
                                    2 * StoreGeometry::kBlockBytes);
}

// The entries of two segments leave an eighth of a journal record for the other changes.
std::size_t get_max_record_count(const StoreGeometry& geometry) {
  return std::min(kMaxSummaryEntryCount, get_max_item_size_bytes(geometry) / 64);
}

std::uint32_t get_record_cost_bytes(const StoreGeometry& geometry,
                                    std::uint32_t record_size_bytes) {
  return static_cast<std::uint32_t>(std::max(
      round_up(record_size_bytes, RecordLocation::kAlignmentBytes) + sizeof(RecordEntry),
      divide_rounding_up(get_segment_capacity_bytes(geometry), get_max_record_count(geometry))));
}

void SegmentAllocator::apply_entries(std::span<const SegmentEntry> entries) {
  for (const SegmentEntry& entry : entries) {
    while (entries_.size() <= entry.segment) {
      entries_.push_back({static_cast<SegmentNumber>(entries_.size())});
      ++state_counts_[static_cast<std::size_t>(SegmentState::kAbsent)];
    }
    const SegmentEntry old_entry = std::exchange(entries_[entry.segment], entry);
    --state_counts_[static_cast<std::size_t>(old_entry.state)];
    ++state_counts_[static_cast<std::size_t>(entry.state)];
    live_bytes_ = live_bytes_ + entry.live_bytes - old_entry.live_bytes;
    free_segments_[old_entry.is_fully_written].erase(entry.segment);
    if (old_entry.state == SegmentState::kFree) std::erase(avoided_segments_, entry.segment);
    locked_segments_.erase(entry.segment);
    end_reservation(entry.segment);
    if (entry.state == SegmentState::kFree) add_free_segment(entry.segment);
  }
}

void SegmentAllocator::add_free_segment(SegmentNumber segment) {
  if (failed_segments_.erase(segment) != 0) {
    avoided_segments_.push_back(segment);
  } else {
    free_segments_[entries_[segment].is_fully_written].insert(segment);
  }
}

SegmentNumber SegmentAllocator::take_free_segment(Preference preference) {
  const std::size_t preferred_index = preference == Preference::kFullyWritten ? 1 : 0;
  for (const std::size_t index : {preferred_index, 1 - preferred_index}) {
    std::set<SegmentNumber>& segments = free_segments_[index];
    if (!segments.empty()) return segments.extract(segments.begin()).value();
  }
  const SegmentNumber segment = avoided_segments_.front();
  avoided_segments_.pop_front();
  return segment;
}

std::optional<SegmentNumber> SegmentAllocator::allocate_segment(SpaceUser user,
                                                                Preference preference) {
  while (count_allocatable_segments(user) != 0) {
    const SegmentNumber segment = take_free_segment(preference);
    if (files_.is_locked({segment}).value_or(true)) {
      locked_segments_.insert(segment);
      continue;
    }
    reserved_segments_[segment] = user;
    ++reserved_counts_[static_cast<std::size_t>(user)];
    return segment;
  }
  return std::nullopt;
}

bool SegmentAllocator::end_reservation(SegmentNumber segment) {
  const auto reservation = reserved_segments_.extract(segment);
  if (reservation) --reserved_counts_[static_cast<std::size_t>(reservation.mapped())];
  return !reservation.empty();
}

void SegmentAllocator::release_segment(SegmentNumber segment, bool is_unused) {
  PAGEPOOL_CHECK(end_reservation(segment), "segment={} is not reserved", segment);
  if (!is_unused) avoid_segment(segment);
  add_free_segment(segment);
}

void SegmentAllocator::check_locked_segments() {
  std::erase_if(locked_segments_, [this](SegmentNumber segment) {
    if (files_.is_locked({segment}).value_or(true)) return false;
    add_free_segment(segment);
    return true;
  });
}

void SegmentAllocator::set_live_bytes(SegmentNumber segment, std::uint32_t live_bytes) {
  live_bytes_ = live_bytes_ + live_bytes - std::exchange(entries_[segment].live_bytes, live_bytes);
}

void SegmentAllocator::remove_record(RecordLocation location) {
  if (!location.is_in_store()) return;
  const StoreGeometry& geometry = files_.get_geometry();
  const SegmentNumber segment = geometry.get_segment(location.get_address());
  if (segment >= entries_.size()) return;
  set_live_bytes(segment, static_cast<std::uint32_t>(subtract_saturating(
                              entries_[segment].live_bytes,
                              get_record_cost_bytes(geometry, location.get_size_bytes()))));
}

std::uint64_t SegmentAllocator::get_metadata_budget() const {
  // A segment of the journal, and one step of write-back.
  constexpr std::uint64_t kMinUnusedCount = 4;
  return std::max(shares_.metadata_count, count_metadata_segments() + kMinUnusedCount);
}

std::uint64_t SegmentAllocator::get_floor(SpaceUser user) const {
  if (user < SpaceUser::kCleaner) return 0;
  const std::uint64_t used_count =
      count_metadata_segments() + count_reserved_segments(SpaceUser::kMap);
  return get_space_floor(user, subtract_saturating(get_metadata_budget(), used_count)) +
         subtract_saturating(promised_count_, count_reserved_segments(SpaceUser::kSealer));
}

std::uint64_t SegmentAllocator::count_allocatable_segments(SpaceUser user) const {
  return subtract_saturating(count_free_segments(), get_floor(user));
}

}  // namespace pagepool
