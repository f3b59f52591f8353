#include "server/supervisor/fork_process.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>

#include "base/log.h"

namespace pagepool {
namespace {

Status close_other_descriptors(std::vector<int> kept_descriptors) {
  kept_descriptors.push_back(INT_MAX);
  std::sort(kept_descriptors.begin(), kept_descriptors.end());
  int previous = STDERR_FILENO;
  for (const int descriptor : kept_descriptors) {
    if (descriptor > previous + 1 && ::close_range(previous + 1, descriptor - 1, 0) != 0) {
      return make_system_error(errno, "close_range({}, {})", previous + 1, descriptor - 1);
    }
    previous = std::max(previous, descriptor);
  }
  return {};
}

// noexcept: unwinding would run the destructors of the supervisor's objects in the child.
Status run_child(const ProcessDefinition& definition, int parent_pid, int log_descriptor) noexcept {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) return {};
  std::vector<int> kept_descriptors = definition.descriptors;
  kept_descriptors.push_back(log_descriptor);
  PAGEPOOL_TRY(close_other_descriptors(std::move(kept_descriptors)));
  ::prctl(PR_SET_NAME, ("pp:" + definition.name).c_str());
  // A terminal sends SIGINT to the whole process group, and the supervisor handles it.
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_DFL);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  return definition.run();
}

}  // namespace

Result<int> fork_process(const ProcessDefinition& definition, int log_descriptor) {
  const int parent_pid = ::getpid();
  const int pid = ::fork();
  if (pid < 0) return make_system_error(errno, "fork (limits: ulimit -u, pids.max, memory)");
  if (pid == 0) exit_process(run_child(definition, parent_pid, log_descriptor));
  return pid;
}

void exit_process(const Status& status) {
  if (!status) log_error("{}", status.error().message);
  ::_exit(status ? 0 : 1);
}

}  // namespace pagepool
