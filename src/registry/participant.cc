#include "registry/participant.h"

#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/failpoint.h"
#include "platform/wait.h"
#include "registry/barrier.h"

namespace pagepool {

Participant::Participant(const SharedState& shared, PoolMapping& mapping, SlotIndex slot_index)
    : shared_(shared),
      mapping_(mapping),
      slot_(shared.slots[slot_index]),
      slot_index_(slot_index),
      role_(slot_.role.load()),
      step_count_(slot_.step_count.load()) {
  mapping_.add_slot(slot_index);
  slot_.liveness.acquire();
  slot_.step_count.store(++step_count_);
  PAGEPOOL_FAILPOINT("participant.before_join");
  const bool was_reserved = slot_.state.compare_and_swap(SlotState::kReserved, SlotState::kActive);
  PAGEPOOL_CHECK(was_reserved, "slot_index={} is not reserved", slot_index);
  PAGEPOOL_FAILPOINT("participant.after_join");
  arrive_at_current_barrier();
  // An access to a frame that this could not map tries again, and reports the failure.
  std::ignore = mapping_.check_access();
  follow_mapping_bounds();
  has_joined_ = true;
  end_step();
}

bool Participant::leave() {
  slot_.state.store(SlotState::kLeft);
  return slot_.liveness.release();
}

void Participant::follow_resize() {
  arrive_at_current_barrier();
  if (shared_.get_config().barrier_mode == BarrierMode::kBlocking && serves_requests()) {
    const RequestTimer timer;
    pause_during_barriers();
    record_resize_step(timer, WaitCause::kBarrier);
  }
}

void Participant::follow_mapping_bounds() {
  const RequestTimer timer;
  mapping_.follow_bounds();
  if (serves_requests() && has_joined_) record_resize_step(timer, WaitCause::kMappingChange);
  mapping_sequence_ = mapping_.get_applied_sequence();
  slot_.mapping_sequence.store_release(mapping_sequence_);
}

// A hit that is not sampled would not show this time.
void Participant::record_resize_step(RequestTimer timer, WaitCause cause) const {
  timer.add_wait(cause);
  const LatencyRecorder recorder(shared_, slot_index_);
  if (recorder.is_slow(timer)) {
    recorder.log_slow_request({.kind = RequestKind::kResizeStep, .page_count = 0}, timer);
  }
}

void Participant::arrive_at_current_barrier() {
  Barrier barrier = shared_.header->barrier.current.load();
  if (barrier == applied_barrier_) return;
  std::uint64_t generation = 0;
  // A grow can commit while an attached process is stopped here.
  for (Barrier previous = applied_barrier_; previous != barrier;) {
    generation = get_barrier_generation(shared_, barrier);
    previous = std::exchange(barrier, shared_.header->barrier.current.load());
  }
  applied_barrier_ = barrier;
  slot_.mapped_generation.store(generation);
  if (barrier.kind == BarrierKind::kStart) PAGEPOOL_FAILPOINT("participant.before_start_arrival");
  if (barrier.kind == BarrierKind::kSwitch) PAGEPOOL_FAILPOINT("participant.before_switch_arrival");
  record_arrival(slot_, barrier, generation);
}

void Participant::pause_during_barriers() {
  if (applied_barrier_.kind == BarrierKind::kNone) return;
  // A switch barrier directly follows its start barrier.
  const std::uint64_t start_epoch =
      applied_barrier_.epoch - (applied_barrier_.kind == BarrierKind::kSwitch ? 1 : 0);
  if (std::exchange(paused_start_epoch_, start_epoch) == start_epoch) return;

  constexpr Duration kDeadlineCheckInterval = std::chrono::milliseconds(50);
  const Atomic<std::uint32_t>& change_count = shared_.header->barrier.change_count;
  const TimePoint start_time = get_time();
  while (true) {
    const std::uint32_t observed_change_count = change_count.load();
    arrive_at_current_barrier();
    const Duration remaining_time =
        std::min(start_time + kMaxBarrierPause, get_pause_deadline_(start_time)) - get_time();
    if (applied_barrier_.kind == BarrierKind::kNone || remaining_time <= Duration::zero()) return;
    // The wait is a safe point, in slices short enough for the watchdog to see progress.
    end_step();
    wait_on_futex(
        change_count, observed_change_count,
        std::min({remaining_time, kDeadlineCheckInterval, shared_.get_config().stall_timeout / 8}));
    slot_.step_count.store(++step_count_);
  }
}

}  // namespace pagepool
