#pragma once

#include <fmt/format.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "layout/resize_state.h"
#include "resize/pacing.h"

namespace pagepool {

struct ResizeFailure {
  ReasonCode reason_code;
  std::string reason;  // The cause and the remedy, as a clause.
};

[[nodiscard]] inline ResizeFailure describe_denied_kill(int pid) {
  return {
      ReasonCode::kKillNotPermitted,
      fmt::format(
          "pid {} is stalled or keeps a pin, and the server may not kill it; continue or end it",
          pid)};
}

// The state of an activity after one step.
struct ActivityState {
  bool is_complete = false;
  std::optional<ResizeFailure> failure;
  Duration sleep_duration = kPollInterval;
  double completed_share = 0;
  std::vector<SlotIndex> waiting_slots;
  std::vector<int> inherited_pin_pids;       // Those that a PinWait waits for, beside the slots.
  std::vector<FrameIndex> held_frames;       // Those that a drain waits for.
  bool waits_for_pins = false;               // --pin-timeout-action applies to `waiting_slots`.
  std::uint32_t populated_extent_count = 0;  // Since the last step.
};

// One part of a phase. All of its state is local to the coordinator, whose successor starts the
// phase again with its first activity.
class Activity {
 public:
  Activity() = default;
  Activity(const Activity&) = delete;
  Activity& operator=(const Activity&) = delete;
  virtual ~Activity() = default;

  // Works for about kWorkSlice at most, without blocking.
  [[nodiscard]] virtual ActivityState run_step() = 0;

  // Called instead of run_step() in a rollback, until it returns true: no thread is left then.
  [[nodiscard]] virtual bool stop_threads() { return true; }
};

// An activity that visits frames [first_index, end_index) in order, `block_frame_count` at a time.
class FrameSweep : public Activity {
 public:
  FrameSweep(FrameIndex first_index, FrameIndex end_index, FrameIndex block_frame_count,
             std::function<void(FrameIndex first_index, FrameIndex end_index)> visit_block)
      : first_index_(first_index),
        next_index_(first_index),
        end_index_(end_index),
        block_frame_count_(block_frame_count),
        visit_block_(std::move(visit_block)) {}

  template <typename Visitor>
  FrameSweep(FrameIndex first_index, FrameIndex end_index, Visitor visit_frame)
      : FrameSweep(first_index, end_index, /*block_frame_count=*/32,
                   [visit_frame](FrameIndex index, FrameIndex block_end_index) {
                     for (; index < block_end_index; ++index) visit_frame(index);
                   }) {}

  ActivityState run_step() override {
    const TimePoint deadline = get_time() + kWorkSlice;
    while (next_index_ < end_index_) {
      const FrameIndex index = next_index_;
      next_index_ = std::min(index + block_frame_count_, end_index_);
      visit_block_(index, next_index_);
      if (get_time() >= deadline) {
        return {.sleep_duration = kSlicePause, .completed_share = get_completed_share()};
      }
    }
    return {.is_complete = true};
  }

  [[nodiscard]] double get_completed_share() const {
    return 1.0 * (next_index_ - first_index_) / std::max(end_index_ - first_index_, 1U);
  }

 private:
  FrameIndex first_index_;
  FrameIndex next_index_;
  FrameIndex end_index_;
  FrameIndex block_frame_count_;
  std::function<void(FrameIndex, FrameIndex)> visit_block_;
};

}  // namespace pagepool
