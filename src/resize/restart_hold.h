#pragma once

#include "layout/shared_state.h"

namespace pagepool {

// Whether the coordinator must leave the resize as it is, because a restart has been requested and
// the next instance can begin the resize again. No process waits at a barrier meanwhile.
[[nodiscard]] inline bool is_resize_held_for_restart(const SharedState& shared) {
  if (!shared.header->restart.has_reached(RestartStage::kRequested)) return false;
  const ResizePhase phase = shared.header->resize.operation.load().phase;
  return (phase == ResizePhase::kIdle || phase == ResizePhase::kPrepare) &&
         shared.header->barrier.current.load().kind == BarrierKind::kNone;
}

}  // namespace pagepool
