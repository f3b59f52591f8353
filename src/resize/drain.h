#pragma once

#include <optional>
#include <vector>

#include "pool/frame_holder.h"
#include "resize/activity.h"
#include "resize/move_plan.h"
#include "resize/pin_wait.h"

namespace pagepool {

// Whether a drain includes a PinWait. Without one it cannot fail, and kills nobody for a pin.
enum class PinPolicy : std::uint8_t { kLimit, kIgnore };

// Retires frames [first_index, end_index), which are at or above the allocation limit afterwards,
// and moves their hottest pages over the coldest retained frames. When it is complete, no entry
// references these frames and no process holds one. They may still be pinned.
class Drain : public Activity {
 public:
  Drain(Participant& participant, FrameIndex first_index, FrameIndex end_index,
        PinPolicy pin_policy);

  ActivityState run_step() override;

 private:
  enum class Stage : std::uint8_t {
    kCount,
    kFirstPins,
    kRetire,
    kHeldFrames,
    kLastPins,
    kLowerCounts,
    kComplete
  };

  [[nodiscard]] ActivityState run_stage();
  void retire_pinned_frames();
  [[nodiscard]] ActivityState retry_held_frames();
  void retire_frame(FrameIndex index);
  void lower_usage_count(FrameIndex index) const;
  [[nodiscard]] std::optional<FrameReference> claim_target(FrameRank source_rank);

  const SharedState& shared_;
  FrameHolder holder_;
  FrameIndex first_index_;
  FrameIndex end_index_;
  PinPolicy pin_policy_;
  Stage stage_ = Stage::kCount;

  RankHistogram removed_histogram_{};
  RankHistogram retained_histogram_{};
  MovePlan plan_;
  FrameIndex next_target_index_ = 0;
  std::vector<FrameIndex> held_frames_;  // Not retired, because another process held them.

  FrameSweep count_sweep_;
  FrameSweep retire_sweep_;
  FrameSweep lowering_sweep_;
  PinWait pin_wait_;
};

}  // namespace pagepool
