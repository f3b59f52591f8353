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
               ConnectionRouter& router, const AttachedHandles& handles);

  // Call it again after get_check_interval(). Returns the slots whose owners have ended.
  std::vector<SlotIndex> check_processes();
  [[nodiscard]] Duration get_check_interval() const { return check_interval_; }

  // Returns the killed server processes that will run no further instruction but have not ended,
  // each of them once.
  [[nodiscard]] std::vector<SlotIndex> fence_killed_processes();
  [[nodiscard]] bool has_unfenced_processes() const { return !unfenced_slots_.empty(); }

  void release_slot(SlotIndex slot_index);

  // Whether the worker has joined and nothing suggests that it has stalled.
  [[nodiscard]] bool is_responsive(SlotIndex slot_index) const;

 private:
  void observe_auxiliaries();
  std::vector<SlotIndex> observe_slots();
  void observe_service(const ServiceDefinition& service, ProcessObservation& process) const;
  [[nodiscard]] int get_thread_id(std::uint32_t index) const;
  void kill_stalled_process(const Stall& stall);
  void kill_slot_owner(SlotIndex slot_index, std::string_view cause, std::string_view explanation);
  void kill_inherited_pin_holders();
  void mark_slots_killed(int pid);
  void continue_interrupted_pause();
  void release_dumping_owner(SlotIndex slot_index);
  void release_dumping_pin_holder(SlotIndex slot_index);

  const SharedState& shared_;
  ServerState& server_;
  Waker& waker_;
  ServerProcesses& processes_;
  ConnectionRouter& router_;
  const AttachedHandles& handles_;
  Watchdog watchdog_;
  CoreDumps core_dumps_{shared_, waker_, processes_};
  std::vector<ProcessObservation> observations_;
  std::unordered_set<SlotIndex> killed_slots_;
  std::set<SlotIndex> unfenced_slots_;  // A subset of them.
  std::unordered_set<int> killed_inherited_pids_;
  TimePoint next_timer_check_time_;
  Duration check_interval_ = kWatchdogInterval;
};

}  // namespace pagepool
