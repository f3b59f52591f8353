#pragma once

#include <vector>

#include "resize/activity.h"
#include "resize/drain_threads.h"
#include "resize/pin_wait.h"
#include "resize/predecessor_lock.h"

namespace pagepool {

// Whether a drain includes a PinWait. Without one it cannot fail, and kills nobody for a pin.
enum class PinPolicy : std::uint8_t { kLimit, kIgnore };

// Retires frames [first_index, end_index), which are at or above the allocation limit afterwards,
// and moves their hottest pages over the coldest retained frames. When it is complete, no entry
// references these frames and no process holds one. They may still be pinned.
class Drain final : public Activity {
 public:
  // has_drain_threads() must be false. The drain uses one thread until `lock` is held.
  Drain(Participant& participant, const PredecessorLock& lock, FrameIndex first_index,
        FrameIndex end_index, PinPolicy pin_policy);
  ~Drain() override;

  ActivityState run_step() override;
  bool stop_threads() override;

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

  [[nodiscard]] double get_completed_share() const;
  [[nodiscard]] ActivityState run_stage();
  void start_retirement();
  [[nodiscard]] ActivityState retire_frames();
  [[nodiscard]] ActivityState retry_held_frames();
  void lower_usage_count(FrameIndex index) const;

  const SharedState& shared_;
  const PredecessorLock& lock_;
  PinPolicy pin_policy_;
  Stage stage_ = Stage::kCount;
  DelayBudget budget_;
  TimePoint deadline_;

  RankHistogram removed_histogram_{};
  RankHistogram retained_histogram_{};
  RetirementCursors cursors_;
  FrameRetirer retirer_;
  DrainThreads threads_;
  std::vector<FrameIndex> held_frames_;  // Not retired, because another process held them.

  FrameSweep count_sweep_;
  FrameSweep lowering_sweep_;
  PinWait pin_wait_;
};

}  // namespace pagepool
