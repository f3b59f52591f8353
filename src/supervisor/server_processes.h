#pragma once

#include <array>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "supervisor/connection_router.h"
#include "supervisor/fork_process.h"
#include "supervisor/process_control.h"
#include "supervisor/restart_backoff.h"
#include "supervisor/roles.h"

namespace pagepool {

// The children of the supervisor. It starts, reaps and replaces them.
class ServerProcesses {
 public:
  // `auxiliaries` run without a slot. The arguments that are references must outlive this object.
  ServerProcesses(const RunningInstance& instance, const Passwords& passwords,
                  ConnectionRouter& router, std::vector<ProcessDefinition> auxiliaries,
                  int log_descriptor);

  // Retires surplus workers and starts a bounded number of missing processes. Returns
  // true if it has more to do at once.
  bool adjust_processes();

  // Takes the pending exits, stops and continuations from the kernel. Returns the slots of the
  // processes that have exited.
  std::vector<SlotIndex> reap_children();

  // Call it when a worker or service has ended, after its frames have been reclaimed.
  void release_slot(SlotIndex slot_index);

  // The same for one that is fenced. Its successor starts, and its slot is released later.
  void abandon_slot(SlotIndex slot_index);

  // Sends SIGKILL. The exit is then not reported as a crash.
  void kill_child(int pid);

  // Kills a stopped auxiliary process, but resumes the tls_proxy, whose connections would end with
  // it. Returns true after a kill.
  bool end_auxiliary_stall(int pid);

  // Sends SIGKILL to every child for whose name `is_selected` returns true.
  void kill_children(const std::function<bool(std::string_view)>& is_selected);

  // Kills those children too, and starts none of them until the next call, which may pass nullptr.
  void suspend_roles(bool (*is_selected)(std::string_view)) {
    is_suspended_ = is_selected;
    if (is_selected != nullptr) kill_children(is_selected);
  }

  struct Child {
    std::string name;
    RestartBackoff* backoff;
    TimePoint start_time;
    std::optional<Role> role;                    // Empty for an auxiliary process.
    std::optional<SlotIndex> slot_index;         // Empty once the slot is released.
    std::optional<std::size_t> auxiliary_index;  // In ServerState::auxiliary_processes.
    bool is_stopped = false;
    std::uint64_t continue_count = 0;
    bool is_exit_requested = false;
  };
  // Returns nullptr once the child has been reaped.
  [[nodiscard]] const Child* find_child(int pid) const;
  [[nodiscard]] std::size_t get_child_count() const { return children_.size(); }

  // Returns the slots of the workers that are stopped or were asked to exit.
  [[nodiscard]] const std::set<SlotIndex>& get_unavailable_slots() const {
    return unavailable_slots_;
  }

  [[nodiscard]] const std::set<SlotIndex>& get_stopped_slots() const { return stopped_slots_; }

  // Whether every service has joined, and the requested workers up to `max_worker_count`.
  [[nodiscard]] bool are_running(std::uint32_t max_worker_count) const;

  [[nodiscard]] bool has_crash_loop() const;

  // Describes the first process that could not be started or that exited with an error code.
  [[nodiscard]] const Status& get_first_failure() const { return first_failure_; }

 private:
  struct Singleton {
    bool is_running = false;
    RestartBackoff backoff;
    SlotIndex slot_index = 0;  // Of the newest process of a service.
  };

  bool try_start(std::string_view name, RestartBackoff& backoff,
                 const std::function<Status()>& start);
  Status start_auxiliary(std::size_t index);
  Result<SlotIndex> reserve_child_slot(Role role) const;
  Status register_child(SlotIndex slot_index, const Result<int>& pid, RestartBackoff& backoff);
  Status start_service(const ServiceDefinition& service);
  Status start_spares();
  // Replaces `pid`, if it is the error of a fork, with that of a spare that takes the slot.
  void substitute_spare(Result<int>& pid, SlotIndex slot_index,
                        std::span<const int> descriptors = {});
  struct NewWorker;
  Result<NewWorker> prepare_worker();
  Status start_workers(std::size_t max_count);
  void handle_exit(const ChildEvent& event, const Child& child);
  void update_availability(const Child& child);
  Singleton& get_service(Role role);

  const RunningInstance& instance_;
  ServerState& server_;
  const Passwords& passwords_;
  ConnectionRouter& router_;
  std::vector<ProcessDefinition> auxiliary_definitions_;
  int log_descriptor_;
  std::unordered_map<int, Child> children_;  // By pid.
  std::set<SlotIndex> unavailable_slots_;
  std::set<SlotIndex> stopped_slots_;
  std::vector<Singleton> auxiliaries_;
  std::array<Singleton, kServiceCount> services_;
  RestartBackoff worker_backoff_;
  std::map<int, FileDescriptor> spare_sockets_;  // By pid.
  RestartBackoff spare_backoff_;
  Status first_failure_;
  bool (*is_suspended_)(std::string_view) = nullptr;
};

}  // namespace pagepool
