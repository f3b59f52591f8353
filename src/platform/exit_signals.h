#pragma once

#include <csignal>
#include <vector>

namespace pagepool {

// Returns the signals after which a foreground command cleans up and exits: SIGINT, SIGTERM, and
// SIGHUP unless it is ignored, as under nohup.
[[nodiscard]] inline std::vector<int> list_exit_signals() {
  struct sigaction hangup_action {};
  ::sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler == SIG_IGN) return {SIGINT, SIGTERM};
  return {SIGINT, SIGTERM, SIGHUP};
}

}  // namespace pagepool
