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
};

// Returns the pid of a new child, which receives SIGKILL when the calling thread ends.
Result<int> fork_process(const ProcessDefinition& definition, int log_descriptor);

// Ends a child without running destructors, which could wait for I/O or unmap a held lock.
[[noreturn]] void exit_process(const Status& status);

}  // namespace pagepool
