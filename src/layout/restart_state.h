#pragma once

#include <cstdint>

#include "platform/atomic.h"

namespace pagepool {

// How far `pagepool restart` has advanced. Each stage includes the earlier ones, and all but the
// last can return to kNone.
enum class RestartStage : std::uint8_t {
  kNone,
  kRequested,  // The coordinator advances only a resize that the next instance cannot repeat.
  kAnnounced,  // The new binary has passed its check. The instance still serves.
  kDraining,   // No worker runs, and attached processes submit nothing further. Also in a stop.
  kDrained,    // The services have ended. A request that has not completed has had no effect.
};

// Written by the supervisor.
struct RestartState {
  [[nodiscard]] bool has_reached(RestartStage min_stage) const { return stage.load() >= min_stage; }

  Atomic<RestartStage> stage;
};

}  // namespace pagepool
