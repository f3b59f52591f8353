#include "supervisor/process_control.h"

#include <sys/wait.h>

#include <csignal>

namespace pagepool {

std::optional<ChildEvent> take_child_event() {
  siginfo_t event{};
  if (::waitid(P_ALL, 0, &event, WEXITED | WSTOPPED | WCONTINUED | WNOHANG) != 0 ||
      event.si_pid == 0) {
    return std::nullopt;
  }
  ChildEventType type = ChildEventType::kKilled;
  if (event.si_code == CLD_EXITED) type = ChildEventType::kExited;
  if (event.si_code == CLD_STOPPED) type = ChildEventType::kStopped;
  if (event.si_code == CLD_CONTINUED) type = ChildEventType::kContinued;
  return ChildEvent{event.si_pid, type, event.si_status};
}

void send_kill_signal(int pid) { ::kill(pid, SIGKILL); }

}  // namespace pagepool
