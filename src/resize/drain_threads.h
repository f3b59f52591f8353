#pragma once

#include <memory>
#include <vector>

#include "pacing/delay_budget.h"
#include "platform/background_task.h"
#include "resize/frame_retirement.h"

namespace pagepool {

// Threads that retire frames beside the coordinator's main thread while the budget's concurrency is
// above 1. Unlike other background threads they write shared state, and no slot stands for them. So
// the coordinator must hold its PredecessorLock, and its successor calls reclaim_drain_frames().
class DrainThreads {
 public:
  // The arguments must exist until collect_threads() has returned true.
  DrainThreads(Participant& participant, RetirementCursors& cursors, DelayBudget& budget)
      : participant_(participant), cursors_(cursors), budget_(budget) {}

  // Starts as many threads as the budget allows now. One that cannot start leaves its work to
  // others.
  void start_threads();

  // Returns whether all threads have returned, which they do once no frame is unclaimed. Appends
  // the frames that they skipped to `skipped_frames`.
  [[nodiscard]] bool collect_threads(std::vector<FrameIndex>& skipped_frames);

 private:
  struct Thread {
    std::shared_ptr<FrameRetirer> retirer;
    BackgroundTask task;
  };

  Participant& participant_;
  RetirementCursors& cursors_;
  DelayBudget& budget_;
  std::vector<Thread> threads_;
};

// Whether a drain's threads may be running or have left frames held. A new coordinator must then
// neither drain nor restore frames before it has called reclaim_drain_frames().
[[nodiscard]] inline bool has_drain_threads(const SharedState& shared) {
  return shared.header->resize.drain_thread_count.load() != 0;
}

// Finishes or undoes the transitions of a predecessor's threads, all of which must have exited.
void reclaim_drain_frames(const SharedState& shared);

}  // namespace pagepool
