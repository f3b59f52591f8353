#pragma once

#include "history/history_keeper.h"
#include "resize/resize_machine.h"
#include "sizing/pressure_policy.h"

namespace pagepool {

// Samples the memory of the host and the cgroups, and starts the resizes that a PressurePolicy
// decides on. A successor of the coordinator has a new policy, and so only delays the grow back.
class AutomaticResizer {
 public:
  // The arguments must outlive the resizer.
  AutomaticResizer(const SharedState& shared, const DataPaths& paths, ResizeMachine& machine,
                   const HistoryKeeper& history)
      : shared_(shared), paths_(paths), machine_(machine), history_(history) {}

  // Returns how long the coordinator can sleep.
  [[nodiscard]] Duration run_step();

  // For every operation, in ResizePhase::kReply.
  void record_outcome(const ResizeOperation& operation);

 private:
  void relieve_shortage(const MemoryShortage& shortage, const MemoryLimits& limits);
  void grow_back(const MemoryLimits& limits);
  [[nodiscard]] bool can_start_resize() const;
  // Returns the memory that one extent needs.
  [[nodiscard]] std::uint64_t get_extent_cost_bytes() const;
  void start_resize(ResizeCause cause, std::uint32_t extent_count, std::string_view shortage = "");

  const SharedState& shared_;
  const DataPaths& paths_;
  ResizeMachine& machine_;
  const HistoryKeeper& history_;
  PressurePolicy policy_;
  TimePoint sample_time_;  // Of the next sample.
  TimePoint retry_time_;
};

}  // namespace pagepool
