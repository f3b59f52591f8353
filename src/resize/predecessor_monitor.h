#pragma once

#include <memory>
#include <vector>

#include "layout/shared_state.h"
#include "platform/background_task.h"
#include "pool/stopped_pool.h"

namespace pagepool {

// After a takeover, releases each inherited pin that no process of an earlier start needs any more,
// and the descriptors of those starts. It then detaches their control segments.
class PredecessorMonitor {
 public:
  explicit PredecessorMonitor(const SharedState& shared)
      : shared_(shared), is_finished_(shared.header->takeover.predecessor_count == 0) {}

  void run_step(bool is_resizing);

 private:
  Status attach_predecessors();
  // Both return true if nothing is left to release.
  [[nodiscard]] bool release_pins() const;
  [[nodiscard]] bool release_descriptors();

  const SharedState& shared_;
  bool is_finished_;
  std::shared_ptr<std::vector<StoppedPool>> pools_;  // Shared with `release_task_`.
  BackgroundTask release_task_;
  TimePoint next_step_time_;
};

}  // namespace pagepool
