#pragma once

#include <unordered_set>

#include "supervisor/attached_handles.h"
#include "supervisor/core_dumps.h"
#include "supervisor/server_processes.h"
#include "supervisor/watchdog.h"

namespace pagepool {

// Gives the Watchdog its observations, and carries out its kills and the coordinator's.
class StallMonitor {
 public:
  StallMonitor(const RunningInstance& instance, Waker& waker, ServerProcesses& processes,
               const ConnectionRouter& router, const AttachedHandles& handles);

  // Call it every kMaxWatchdogInterval. Returns the slots whose owners have ended.
  std::vector<SlotIndex> check_processes();

  // Returns the killed workers that will run no further instruction but have not ended.
  [[nodiscard]] std::vector<SlotIndex> list_fenced_workers() const;

  void release_slot(SlotIndex slot_index);

  // Whether the worker has joined and nothing suggests that it has stalled.
  [[nodiscard]] bool is_responsive(SlotIndex slot_index) const;

 private:
  void observe_auxiliaries();
  std::vector<SlotIndex> observe_slots();
  [[nodiscard]] std::vector<bool> find_workers_with_work(TimePoint now);
  [[nodiscard]] int get_thread_id(std::uint32_t index) const;
  void kill_stalled_process(const Stall& stall);
  void kill_slot_owner(SlotIndex slot_index, std::string_view cause, std::string_view explanation);
  void release_dumping_owner(SlotIndex slot_index);
  void fence_killed_processes();

  const SharedState& shared_;
  ServerState& server_;
  Waker& waker_;
  ServerProcesses& processes_;
  const ConnectionRouter& router_;
  const AttachedHandles& handles_;
  Watchdog watchdog_;
  CoreDumps core_dumps_{shared_, waker_, processes_};
  std::vector<ProcessObservation> observations_;
  std::unordered_set<SlotIndex> killed_slots_;
  TimePoint next_input_check_time_;
};

}  // namespace pagepool
