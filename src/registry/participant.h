#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "latency/latency_recorder.h"
#include "layout/shared_state.h"
#include "platform/clock.h"
#include "registry/pool_mapping.h"

namespace pagepool {

// With BarrierMode::kBlocking, the longest pause of a process in one resize.
inline constexpr Duration kMaxBarrierPause = std::chrono::milliseconds(500);

// The owner's side of a process slot, used by one thread. Frames, descriptors and the page table
// may be used only between begin_step() and end_step(). Only pins and submitted writes keep a
// frame beyond the end of a step, and a step never waits for anything.
class Participant {
 public:
  // Activates the reserved slot and maps the pool. The arguments must outlive the participant.
  // Destruction does not leave: an active slot is reclaimed when its thread ends.
  Participant(const SharedState& shared, PoolMapping& mapping, SlotIndex slot_index);
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;

  // Gives the slot up, outside a step. Called by another thread than the one that joined, it
  // returns false, and the slot stays allocated until that thread ends.
  bool leave();

  // Acts on a new barrier and new mapping bounds. With BarrierMode::kBlocking, workers and attached
  // processes pause here.
  void begin_step() {
    slot_.step_count.store(++step_count_);
    if (shared_.header->barrier.current.load() != applied_barrier_) [[unlikely]] {
      follow_resize();
    }
    if (shared_.header->mapping.bounds.load().sequence != mapping_sequence_) [[unlikely]] {
      follow_mapping_bounds();
    }
  }
  void end_step() { slot_.step_count.store_release(++step_count_); }

  // Makes a pause in begin_step() end at get_deadline(start_time), which may change.
  void set_pause_deadline(std::function<TimePoint(TimePoint)> get_deadline) {
    get_pause_deadline_ = std::move(get_deadline);
  }

  // Tells the watchdog that a long step is advancing.
  void report_progress() { slot_.progress_count.add_as_owner(1); }

  [[nodiscard]] const SharedState& get_shared_state() const { return shared_; }
  [[nodiscard]] PoolMapping& get_mapping() const { return mapping_; }
  [[nodiscard]] ProcessSlot& get_slot() const { return slot_; }
  [[nodiscard]] SlotIndex get_slot_index() const { return slot_index_; }

 private:
  [[nodiscard]] bool serves_requests() const {
    return role_ == Role::kWorker || role_ == Role::kAttached;
  }
  void record_resize_step(RequestTimer timer, WaitCause cause) const;
  void follow_resize();
  void follow_mapping_bounds();
  void arrive_at_current_barrier();
  void pause_during_barriers();

  const SharedState& shared_;
  PoolMapping& mapping_;
  ProcessSlot& slot_;
  SlotIndex slot_index_;
  Role role_;
  bool has_joined_ = false;
  std::uint64_t step_count_;
  Barrier applied_barrier_{};
  std::uint32_t mapping_sequence_ = 0;
  std::uint64_t paused_start_epoch_ = 0;  // The start barrier of the last resize that paused it.
  std::function<TimePoint(TimePoint)> get_pause_deadline_ = [](TimePoint) {
    return TimePoint::max();
  };
};

// Runs the enclosing scope as one step.
class ScopedStep {
 public:
  explicit ScopedStep(Participant& participant) : participant_(participant) {
    participant_.begin_step();
  }
  ScopedStep(const ScopedStep&) = delete;
  ScopedStep& operator=(const ScopedStep&) = delete;
  ~ScopedStep() { participant_.end_step(); }

 private:
  Participant& participant_;
};

}  // namespace pagepool
