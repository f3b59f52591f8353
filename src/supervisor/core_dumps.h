#pragma once

#include <optional>
#include <vector>

#include "access/write_fence.h"
#include "supervisor/server_processes.h"

namespace pagepool {

// The server processes that have been replaced while they dump core. SIGKILL truncates a dump, but
// a service keeps its file locks until it exits, and its successor may come to need them.
class CoreDumps {
 public:
  CoreDumps(const SharedState& shared, const Waker& waker, ServerProcesses& processes)
      : shared_(shared), waker_(waker), processes_(processes) {}

  void add_process(int pid, Role role);

  // Kills the processes whose dumps cannot continue. Call it every kWatchdogInterval.
  void check_dumps();

 private:
  struct Dump {
    int pid;
    Role role;
    TimePoint start_time;
    bool is_killed = false;
  };

  // Whether a write or a volume operation has been pending for the stall timeout.
  [[nodiscard]] bool has_overdue_request();

  const SharedState& shared_;
  const Waker& waker_;
  ServerProcesses& processes_;
  std::vector<Dump> dumps_;  // Oldest first.
  std::optional<WriteFence> fence_;
  TimePoint fence_time_;
};

}  // namespace pagepool
