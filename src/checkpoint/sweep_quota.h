#pragma once

#include <cstdint>

#include "checkpoint/round_plan.h"

// How much the sweep must do for a round, in images. A run takes segments, a run slot, elements of
// the segment ring and index space. See journal/decisions/checkpoint-slack.md.
namespace pagepool {

struct SweepQuota {
  double required_count = 0;   // With less, a later round would wait out of proportion to its size.
  double preferred_count = 0;  // This much keeps enough free for the sweep to pause.
};

// Returns what the sweep does during a round with a run of this size.
[[nodiscard]] SweepQuota compute_sweep_quota(const CheckpointContext& context, RunSize size);

// Returns what the sweep must commit until such a run fits; 0 if it does, or if no run is live.
[[nodiscard]] std::uint64_t count_blocking_images(const CheckpointContext& context, RunSize size);

// Whether everything but the segments would suffice without the runs below `first_run_number`.
[[nodiscard]] bool has_room_for_run(const CheckpointContext& context, RunSize size,
                                    std::uint64_t first_run_number);

}  // namespace pagepool
