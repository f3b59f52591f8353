#pragma once

#include <optional>

#include "pool/frame_holder.h"
#include "resize/barrier_wait.h"
#include "resize/mapping_pacer.h"

namespace pagepool {

// The rollback of a grow leaves the usable size above the committed one if a stalled process or log
// write holds frames there. Between resizes, this retires those frames once it can, and lowers the
// usable size; the MemoryMonitor then frees their memory. A resize can interrupt it at any step.
class RollbackCompletion {
 public:
  RollbackCompletion(Participant& participant, Waker& waker, MappingPacer& pacer)
      : shared_(participant.get_shared_state()),
        waker_(waker),
        pacer_(pacer),
        holder_(participant) {}

  // Returns how long the coordinator can sleep.
  [[nodiscard]] Duration run_step();
  void discard_progress() {
    sweep_.reset();
    barrier_wait_.reset();
  }

 private:
  [[nodiscard]] Duration retire_frames(std::uint32_t extent_count);

  const SharedState& shared_;
  Waker& waker_;
  MappingPacer& pacer_;
  FrameHolder holder_;
  std::optional<FrameSweep> sweep_;
  std::vector<FrameIndex> held_frames_;  // Those that the sweep could not retire.
  std::optional<BarrierWait> barrier_wait_;
};

}  // namespace pagepool
