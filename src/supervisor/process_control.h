#pragma once

#include <cstdint>
#include <optional>

// This header, fork_process.h, signals.h and thread_sample.h are all that the supervisor knows of
// its children in the kernel. The simulation links its own implementation of them.
namespace pagepool {

enum class ChildEventType : std::uint8_t { kExited, kKilled, kStopped, kContinued };

struct ChildEvent {
  int pid;
  ChildEventType type;
  int status;  // The exit code for kExited, and otherwise the signal number.
};

// Returns a pending change of a child's state, and reaps a child that has ended. It never waits.
[[nodiscard]] std::optional<ChildEvent> take_child_event();

// Sends SIGKILL to a child that has not been reaped.
void send_kill_signal(int pid);

}  // namespace pagepool
