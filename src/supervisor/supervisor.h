#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "access/write_fence.h"
#include "supervisor/acceptor.h"
#include "supervisor/listeners.h"
#include "supervisor/restart/restart_controller.h"
#include "supervisor/stall_monitor.h"

namespace pagepool {

// What connects a Supervisor to the program that runs it.
struct SupervisorEnvironment {
  FileDescriptor signals;                      // From open_signal_descriptor().
  std::vector<ProcessDefinition> auxiliaries;  // The first one is the logger.
  int log_descriptor;                          // Every child keeps it.
  std::function<void()> report_readiness;
  std::function<void()> report_stop;
  std::function<void()> close_log;  // Closes `log_descriptor`, which makes the logger exit.
  PreflightStarter start_preflight;
  std::function<Status()> check_start_locks = [] { return Status(); };
  std::optional<Handover> predecessor;  // If this start completes a restart.
};

// Takes an instance from its first fork to the exit of its last child, in steps that do not block.
class Supervisor {
 public:
  // Acquires the instance's liveness lock. The references must outlive this object.
  Supervisor(const ServerOptions& options, const RunningInstance& instance, Listeners& listeners,
             SupervisorEnvironment environment);

  // Returns how long the caller can sleep unless get_event_descriptor() becomes readable, or
  // nothing once the instance has stopped.
  [[nodiscard]] std::optional<Duration> run_step();

  // Returns -1 during the stop, which polls.
  [[nodiscard]] int get_event_descriptor() const {
    return phase_ <= Phase::kServing ? loop_.get_descriptor() : -1;
  }

  // Returns the error that prevented the start or made the stop lose writes, if there was one.
  [[nodiscard]] const Status& get_result() const { return result_; }

  // Returns the record for the next instance if a restart has ended this one. Its descriptors are
  // open for as long as this object exists.
  [[nodiscard]] std::optional<Handover>& get_handover() { return handover_; }

 private:
  // In this order; a failed start skips kServing. Every process can be killed at any instruction,
  // so each phase of a stop also ends at a deadline. Only deferred writes extend that.
  enum class Phase : std::uint8_t {
    kStarting,        // Until every service and worker has joined.
    kServing,         // Until a stop signal. A restart continues with kStopped.
    kFlushingWrites,  // The workers are killed, and the submitted writes complete.
    // An idle wal_writer records that the last batch is durable, so recovery reports damage to it.
    kAwaitingIdleMarker,
    kFlushingIdleMarker,
    kEndingProcesses,  // All but the logger.
    kFlushingLog,
    kEndingLogger,
    kStopped,
  };

  [[nodiscard]] Duration serve_clients();
  Status begin_serving();
  [[nodiscard]] Duration supervise_processes(Duration max_sleep);
  void release_ended_slots(const std::vector<SlotIndex>& candidate_indexes);
  void handle_signals();
  void release_liveness();
  void enter_stop_phase(Phase phase);
  [[nodiscard]] bool is_stop_phase_complete();
  [[nodiscard]] bool have_processes_ended() const {
    return processes_.get_child_count() == (get_logger_pid() != 0 ? 1 : 0);
  }
  // Lets the next start detect an older log. Fails if the stop loses deferred writes.
  Status record_log_end();
  // Whether a deferred write has returned, and the end of the wal_writer would lose it.
  [[nodiscard]] bool has_volatile_writes() const;
  // Whether the status would omit a resize or an outcome, because the history is being read.
  [[nodiscard]] bool is_resize_state_incomplete() const;
  [[nodiscard]] int get_logger_pid() const {
    return server_.auxiliary_processes.front().pid.load();
  }

  const ServerOptions& options_;
  const RunningInstance& instance_;
  const SharedState& shared_ = instance_.shared;
  ServerState& server_ = *instance_.connections.server;
  Listeners& listeners_;
  SupervisorEnvironment environment_;
  EventLoop loop_;
  EventLoop::Watch signal_watch_;
  Waker waker_;
  ChannelAllocator channels_;
  ConnectionRouter router_;
  AttachedHandles handles_;
  ServerProcesses processes_;
  StallMonitor monitor_;
  std::optional<Acceptor> acceptor_;  // These two exist only in Phase::kServing.
  std::optional<RestartController> restart_controller_;
  std::optional<Handover> handover_;
  std::optional<WriteFence> final_writes_;
  std::vector<SlotIndex> hangup_slots_;  // Slots whose owners have probably ended.
  Phase phase_ = Phase::kStarting;
  TimePoint phase_deadline_;
  TimePoint deferred_write_deadline_;  // Of a stop.
  Lsn initial_discarded_lsn_ = 0;      // When the stop began.
  TimePoint next_check_time_;
  bool has_served_ = false;
  bool is_stop_requested_ = false;
  Status result_;
};

}  // namespace pagepool
