#pragma once

#include <list>
#include <memory>
#include <optional>

#include "simulation/commit_checker.h"
#include "simulation/member_checker.h"
#include "simulation/workload.h"
#include "supervisor/instance.h"
#include "supervisor/restart/handover.h"

namespace pagepool::simulation {

// One `pagepool serve`: a process that recovers the instance and runs the production Supervisor.
// It takes the place of run_server(), whose sizes and host checks do not apply to a tiny pool.
// Children read its members, so it must outlive them.
class ServerRun {
 public:
  // The port of a member's address is its host index.
  ServerRun(Workload& workload, const InstanceConfig& config, const GroupOptions& group = {});

  [[nodiscard]] bool has_exited() const { return supervisor_.has_exited(); }
  [[nodiscard]] const DataPaths& get_paths() const { return options_.instance.paths; }
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] const SharedState& get_shared_state() const { return instance_->shared; }

  // Whether exactly the requested processes run, none of them has a fault, and no client, slot or
  // write remains beside one idle connection.
  [[nodiscard]] bool is_quiescent() const;

  // As POOL.RESTART. Does nothing during another restart, or after kMaxRestartCount.
  void request_restart();
  [[nodiscard]] bool is_restarting() const;

  void send_stop_signal();
  void kill_supervisor(bool includes_children);

 private:
  [[nodiscard]] bool is_group_member() const { return !options_.group.name.empty(); }
  [[noreturn]] void run_server(std::optional<Handover> predecessor);
  Status start_instance(bool is_restart);
  Status run_supervisor(std::optional<Handover> predecessor);
  [[noreturn]] void execute_successor(const Handover& handover);
  void check_exit(const Status& status);
  void check_kill(const Process& victim) const;
  [[nodiscard]] bool is_shrinking() const;

  Scheduler& scheduler_ = get_scheduler();
  Workload& workload_;
  ServerOptions options_;
  Process& supervisor_;
  std::list<RunningInstance> instances_;  // One more after each restart.
  std::list<CommitChecker> commit_checkers_;
  std::list<MemberChecker> member_checkers_;
  RunningInstance* instance_ = nullptr;
  // These stay across a restart.
  int listener_descriptor_ = -1;
  int signal_descriptor_ = -1;
  std::shared_ptr<void> held_segments_;
  bool is_ready_ = false;
  bool is_stopping_ = false;
  // Whether a shrink ran at the start of the supervisor's current step, or of the previous one.
  std::array<bool, 2> was_shrinking_{};
};

}  // namespace pagepool::simulation
