#pragma once

#include <optional>

#include "layout/shared_state.h"

namespace pagepool {

// Returns the resize that a restart has passed on, until the coordinator has begun or answered it.
// That needs the history, whose read can take long. No other resize begins before it.
[[nodiscard]] inline std::optional<ResizeOperation> find_resumed_resize(const SharedState& shared) {
  const ResizeState& state = shared.header->resize;
  const ResizeOperation& resumed = state.resumed_operation;
  if (resumed.phase == ResizePhase::kIdle || state.is_resumed_request_taken.load() ||
      state.operation.load().request.is_resumed) {
    return std::nullopt;
  }
  return resumed;
}

}  // namespace pagepool
