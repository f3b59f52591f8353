#pragma once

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

// The state of an activity after one step.
struct ActivityState {
  bool is_complete = false;
  std::optional<ResizeFailure> failure;
  Duration sleep_duration = kPollInterval;
  double completed_share = 0;
  std::vector<SlotIndex> waiting_slots;
  std::uint64_t released_bytes = 0;
  Duration cpu_wait_time{};  // Left to requests since the last step. It extends a default timeout.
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

// An activity that visits frames [first_index, end_index) in order.
class FrameSweep : public Activity {
 public:
  FrameSweep(FrameIndex first_index, FrameIndex end_index,
             std::function<void(FrameIndex)> visit_frame)
      : first_index_(first_index),
        next_index_(first_index),
        end_index_(end_index),
        visit_frame_(std::move(visit_frame)) {}

  ActivityState run_step() override {
    constexpr FrameIndex kFramesPerClockRead = 32;
    const TimePoint deadline = get_time() + kWorkSlice;
    while (next_index_ < end_index_) {
      visit_frame_(next_index_++);
      if (next_index_ % kFramesPerClockRead == 0 && get_time() >= deadline) {
        return {
            .sleep_duration = kSlicePause,
            .completed_share = 1.0 * (next_index_ - first_index_) / (end_index_ - first_index_)};
      }
    }
    return {.is_complete = true};
  }

 private:
  FrameIndex first_index_;
  FrameIndex next_index_;
  FrameIndex end_index_;
  std::function<void(FrameIndex)> visit_frame_;
};

}  // namespace pagepool
