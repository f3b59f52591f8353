#pragma once

#include <functional>
#include <optional>
#include <string>

#include "access/write_fence.h"
#include "supervisor/acceptor.h"
#include "supervisor/restart/handover.h"
#include "supervisor/server_processes.h"

namespace pagepool {

// Starts a child that checks the installed binary and writes to `output`, and returns its pid.
using PreflightStarter = std::function<Result<int>(const Handover&, int output)>;

// Takes an instance through the RestartStages, in steps that do not block. The supervisor keeps
// replacing processes meanwhile, so any stage can fail and leave the instance serving.
class RestartController {
 public:
  // The references must outlive this object.
  RestartController(const ServerOptions& options, const RunningInstance& instance,
                    const Listeners& listeners, Waker& waker, ServerProcesses& processes,
                    const ConnectionRouter& router, Acceptor& acceptor,
                    const PreflightStarter& start_preflight,
                    const std::function<Status()>& check_start_locks)
      : options_(options),
        instance_(instance),
        listeners_(listeners),
        waker_(waker),
        processes_(processes),
        router_(router),
        acceptor_(acceptor),
        start_preflight_(start_preflight),
        check_start_locks_(check_start_locks) {}

  // Returns the record once the stage is kDrained.
  [[nodiscard]] std::optional<Handover> run_step();

 private:
  // Returns true if the current stage is complete. An error's message starts with a reason code.
  Result<bool> advance_stage(RestartStage stage);
  Result<bool> check_preconditions();
  Result<bool> run_preflight();
  [[nodiscard]] bool is_announcement_complete() const;
  [[nodiscard]] bool awaits_empty_batch() const;
  Result<bool> drain_requests();
  // Returns false, or after the deadline an error that says what `subject` has not done.
  Result<bool> continue_waiting(std::string_view reason_code, std::string_view subject) const;

  void set_timeout(Duration timeout);
  void enter_stage(RestartStage stage);
  void abort_restart(const Error& error);
  [[nodiscard]] bool is_coordinator_held();
  [[nodiscard]] Handover describe_instance() const;

  const ServerOptions& options_;
  const RunningInstance& instance_;
  const SharedState& shared_ = instance_.shared;
  ServerState& server_ = *instance_.connections.server;
  const Listeners& listeners_;
  Waker& waker_;
  ServerProcesses& processes_;
  const ConnectionRouter& router_;
  Acceptor& acceptor_;
  const PreflightStarter& start_preflight_;
  const std::function<Status()>& check_start_locks_;

  struct Attempt {
    TimePoint start_time;
    TimePoint wait_start_time;
    Duration timeout{};
    std::uint64_t coordinator_step_count = 0;  // When the stage became kRequested.
    const ProcessSlot* coordinator_slot = nullptr;
    int preflight_pid = 0;
    bool has_preflight_ended = false;  // Its pid may then be reused.
    FileDescriptor preflight_socket;
    std::string preflight_output;
    std::optional<WriteFence> fence;
    bool has_killed_services = false;
  };
  Attempt attempt_{};
};

// For the new supervisor, once it serves. Answers the POOL.RESTART that led to `handover`.
void complete_restart(const Handover& handover, ServerState& server);

}  // namespace pagepool
