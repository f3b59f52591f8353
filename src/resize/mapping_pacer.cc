#include "resize/mapping_pacer.h"

#include <utility>

#include "resize/pacing.h"

namespace pagepool {
namespace {

// About the duration of one change, so the kernel's locks are free at least half of the time.
constexpr Duration kMinLeasePause = std::chrono::microseconds(50);

}  // namespace

MappingPacer::MappingPacer(const SharedState& shared, Waker& waker)
    : shared_(shared),
      state_(shared.header->mapping),
      waker_(waker),
      budget_(shared.header->pacing, WorkKind::kMappingChange, /*max_concurrency=*/1) {}

void MappingPacer::publish_bounds(std::uint32_t min_extent_count, std::uint32_t max_extent_count,
                                  double urgency) {
  budget_.set_urgency(urgency);
  state_.publish_bounds(min_extent_count, max_extent_count);
  last_change_time_ = get_time();
  has_lagging_server_process_ = true;
}

bool MappingPacer::is_quiescent() const {
  return get_time() - last_change_time_ >= kMappingLeaseDuration &&
         state_.lease_end_time.load() == observed_lease_end_time_;
}

Duration MappingPacer::run_step() {
  const TimePoint end_time = state_.lease_end_time.load();
  const TimePoint now = get_time();
  const bool is_lease_held = is_mapping_lease_held(end_time, now);
  if (std::exchange(observed_lease_end_time_, end_time) != end_time || is_lease_held) {
    last_change_time_ = now;
  }
  if (has_lagging_server_process_ && !is_lease_held) wake_lagging_server_process();
  if (is_quiescent()) {
    state_.lease_pause.store_release(Duration::zero());
    return Duration::max();
  }
  state_.lease_pause.store_release(
      from_seconds(to_seconds(kMinLeasePause) / budget_.get_concurrency()));
  return kPollInterval;
}

void MappingPacer::wake_lagging_server_process() {
  const MappingBounds bounds = state_.bounds.load();
  if (bounds.max_extent_count != shared_.header->barrier.committed.load().extent_count) return;
  const std::span<const ProcessSlot> slots = shared_.get_used_slots();
  for (std::size_t count = 0; count < slots.size(); ++count) {
    next_slot_index_ = (next_slot_index_ + 1) % slots.size();
    const ProcessSlot& slot = slots[next_slot_index_];
    if (slot.state.load() == SlotState::kActive && slot.role.load() != Role::kAttached &&
        slot.mapping_sequence.load() != bounds.sequence) {
      return waker_.wake_slot(next_slot_index_);
    }
  }
  has_lagging_server_process_ = false;  // A process that joins later maps the current bounds.
}

}  // namespace pagepool
