#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagepool {

// What a child of the supervisor runs.
struct ProcessDefinition {
  std::string name;              // Its role, which `ps -o comm` shows.
  std::vector<int> descriptors;  // It closes all others, except 0 to 2 and the log descriptor.
  std::function<Status()> run;   // An error is logged and gives exit code 1.
  // Once it is killed, the files that it has opened are closed even if a thread cannot exit.
  bool has_lock_releaser = false;
};

// Returns the pid of a new child, which receives SIGKILL when the calling process ends. Call it on
// the main thread, or in run_with_low_descriptors(): the child then starts once that has returned.
Result<int> fork_process(const ProcessDefinition& definition, int log_descriptor);

// Runs `function` on a temporary thread whose descriptor table is a copy up to `max_descriptor`,
// and waits for it. A fork there need not copy and close the descriptors above.
Status run_with_low_descriptors(int max_descriptor, const std::function<void()>& function);

void set_process_name(const std::string& role_name);

// Ends a child without running destructors, which could wait for I/O or unmap a held lock.
[[noreturn]] void exit_process(const Status& status);

}  // namespace pagepool
