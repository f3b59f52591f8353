#include "pool/eviction_policy.h"

namespace pagepool {
namespace {

// The eviction stamp advances this often while the stamp clock advances by the number of frames.
constexpr std::uint32_t kStampsPerPool = 16;
// A written page's hits do not count until the pool has admitted this share of its frames after it.
// They belong to one burst, such as the reads and writes that fill the last page of a table.
constexpr std::uint32_t kCorrelationWindowDivisor = 32;
constexpr std::uint32_t kPrefetchDistance = 4;

}  // namespace

void EvictionPolicy::reset_hints(FrameDescriptor& descriptor, std::uint8_t usage_count) {
  descriptor.usage_count.store_release(usage_count);
  descriptor.probation_index.store_release(kNoProbationIndex);
}

void EvictionPolicy::record_rewrite(FrameDescriptor& descriptor) {
  if (descriptor.probation_history.load() == ProbationHistory::kRead)
    descriptor.probation_history.store_release(ProbationHistory::kReadAndWrite);
}

void EvictionPolicy::admit_read_page(FrameIndex index, PageEntry stored_entry) const {
  if (was_evicted_recently(stored_entry)) return;
  put_on_probation(index, ProbationHistory::kRead);
  state_.stamp_clock.fetch_add(1);
}

// A new version of a cached page takes the previous one's hints, so a write changes no page's rank.
void EvictionPolicy::admit_written_page(FrameIndex index, PageEntry old_entry) const {
  if (!old_entry.is_resident()) {
    return put_on_probation(index, was_evicted_recently(old_entry) ? ProbationHistory::kReadAndWrite
                                                                   : ProbationHistory::kWrite);
  }
  const FrameIndex old_index = old_entry.get_frame().index;
  const FrameDescriptor& old_descriptor = descriptors_[old_index];
  FrameDescriptor& descriptor = descriptors_[index];
  // A deferred write may have been read already.
  descriptor.usage_count.store_release(std::min<std::uint8_t>(
      descriptor.get_usage_count() + old_descriptor.get_usage_count(), kMaxUsageCount));
  const std::uint32_t ring_index = old_descriptor.probation_index.load();
  if (ring_index >= ring_size_ || ring_[ring_index].load() != old_index + 1) return;
  descriptor.probation_history.store_release(old_descriptor.probation_history.load());
  record_rewrite(descriptor);
  descriptor.probation_index.store_release(ring_index);
  ring_[ring_index].store_release(index + 1);
}

void EvictionPolicy::put_on_probation(FrameIndex index, ProbationHistory history) const {
  const std::uint64_t cursor = state_.probation_cursor.fetch_add(1);
  if (cursor >= ring_size_) state_.probation_tail.store_maximum(cursor + 1 - ring_size_);
  descriptors_[index].probation_history.store_release(history);
  descriptors_[index].probation_index.store_release(cursor % ring_size_);
  ring_[cursor % ring_size_].store_release(index + 1);

  const std::uint64_t window_size = frame_count_ / kCorrelationWindowDivisor + 1;
  if (cursor < state_.probation_tail.load() + window_size) return;
  // The wal_writer admits pages in a row, and would wait for each of these descriptors.
  if (const FrameIndex later_index =
          ring_[(cursor - window_size + kPrefetchDistance) % ring_size_].load() - 1;
      later_index < frame_count_) {
    __builtin_prefetch(&descriptors_[later_index]);
  }
  if (const std::optional<FrameIndex> older_index = find_ring_frame(cursor - window_size)) {
    FrameDescriptor& older = descriptors_[*older_index];
    if (older.probation_history.load() != ProbationHistory::kRead)
      older.usage_count.store_release(0);
  }
}

std::optional<EvictionPolicy::Candidate> EvictionPolicy::end_probation(std::uint64_t cursor) const {
  const std::optional<FrameIndex> index = find_ring_frame(cursor);
  if (!index) return std::nullopt;
  FrameDescriptor& descriptor = descriptors_[*index];
  const bool has_earlier_read = descriptor.probation_history.load() != ProbationHistory::kWrite;
  const int read_count = descriptor.get_usage_count() + (has_earlier_read ? 1 : 0);
  // Hits soon after a miss say little about later ones, so they earn no turn of the clock hand.
  reset_hints(descriptor, /*usage_count=*/0);
  if (read_count > 1) return std::nullopt;
  if (read_count == 0) return Candidate{*index, /*eviction_stamp=*/0};
  const std::uint64_t stamp_clock =
      has_earlier_read ? state_.stamp_clock.load() : state_.stamp_clock.fetch_add(1);
  return Candidate{*index, get_eviction_stamp(stamp_clock)};
}

bool EvictionPolicy::try_keep_frame(FrameIndex index) const {
  FrameDescriptor& descriptor = descriptors_[index];
  if (descriptor.status.load().state != FrameState::kResident) return false;
  if (is_on_probation(index)) return true;
  const std::uint8_t usage_count = descriptor.get_usage_count();
  if (usage_count == 0) return false;
  descriptor.usage_count.store_release(std::min(usage_count, kMaxClockTurnCount) - 1);
  return true;
}

EvictionPolicy::ProbationRange EvictionPolicy::load_probation_range() const {
  const std::uint64_t tail = state_.probation_tail.load();  // First, so that tail <= head.
  return {tail, state_.probation_cursor.load()};
}

std::optional<FrameIndex> EvictionPolicy::find_ring_frame(std::uint64_t cursor) const {
  const FrameIndex index = ring_[cursor % ring_size_].load() - 1;
  if (index >= frame_count_ || descriptors_[index].probation_index.load() != cursor % ring_size_)
    return std::nullopt;
  return index;
}

bool EvictionPolicy::is_on_probation(FrameIndex index) const {
  const std::uint32_t ring_index = descriptors_[index].probation_index.load();
  if (ring_index >= ring_size_) return false;
  const auto [tail, head] = load_probation_range();
  return (head - 1 - ring_index) % ring_size_ < head - tail &&
         ring_[ring_index].load() == index + 1;
}

std::uint32_t EvictionPolicy::get_eviction_stamp(std::uint64_t stamp_clock) const {
  return stamp_clock * kStampsPerPool / frame_count_ % PageEntry::kMaxEvictionStamp + 1;
}

bool EvictionPolicy::was_evicted_recently(PageEntry entry) const {
  if (entry.is_resident() || entry.get_eviction_stamp() == 0 || entry.get_shrink_usage_count())
    return false;
  const std::uint32_t age = (get_eviction_stamp(state_.stamp_clock.load()) +
                             PageEntry::kMaxEvictionStamp - entry.get_eviction_stamp()) %
                            PageEntry::kMaxEvictionStamp;
  return age < kStampsPerPool;
}

}  // namespace pagepool
