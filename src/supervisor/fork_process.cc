#include "supervisor/fork_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdio>
#include <system_error>
#include <thread>

#include "base/log.h"
#include "platform/clock.h"
#include "platform/descriptor_table.h"
#include "platform/file_descriptor.h"
#include "platform/kernel_files.h"
#include "supervisor/lock_releaser.h"

namespace pagepool {
namespace {

constexpr Duration kAdoptionPollInterval = std::chrono::milliseconds(5);

// Gives up a tenth of the inherited protection from the OOM killer, which then prefers a child to
// the supervisor: a child is replaced, whereas the supervisor's death ends the instance.
void reduce_oom_protection() {
  constexpr const char* kPath = "/proc/self/oom_score_adj";
  const int adjustment = find_number<int>(read_optional_file(kPath), "").value_or(0);
  if (adjustment >= 0) return;
  const FileDescriptor file(::open(kPath, O_WRONLY | O_CLOEXEC));
  ::dprintf(file.get(), "%d", adjustment - adjustment / 10);
}

// noexcept: unwinding would run the destructors of the supervisor's objects in the child.
Status run_child(const ProcessDefinition& definition, int parent_pid, int parent_thread_id,
                 int log_descriptor) noexcept {
  // The death signal follows the end of the parent thread, so the main thread must be the parent.
  while (parent_thread_id != parent_pid && ::tgkill(parent_pid, parent_thread_id, 0) == 0) {
    sleep_for(kAdoptionPollInterval);
  }
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) return {};
  std::vector<int> kept_descriptors = definition.descriptors;
  kept_descriptors.push_back(log_descriptor);
  PAGEPOOL_TRY(close_other_descriptors(kept_descriptors));
  set_process_name(definition.name);
  reduce_oom_protection();
  // A terminal sends SIGINT to the whole process group, and the supervisor handles it.
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_DFL);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (definition.has_lock_releaser) {
    // At a thread limit the process runs without one, and keeps its locks until it exits.
    std::ignore =
        start_lock_releaser([&] { std::ignore = close_other_descriptors(kept_descriptors); });
  }
  return definition.run();
}

}  // namespace

Result<int> fork_process(const ProcessDefinition& definition, int log_descriptor) {
  const int parent_pid = ::getpid();
  const int parent_thread_id = ::gettid();
  if (definition.has_lock_releaser) ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // It outlives its parent.
  const int pid = ::fork();
  if (pid < 0) return make_system_error(errno, "fork (limits: ulimit -u, pids.max, memory)");
  if (pid == 0) exit_process(run_child(definition, parent_pid, parent_thread_id, log_descriptor));
  return pid;
}

Status run_with_low_descriptors(int max_descriptor, const std::function<void()>& function) {
  Status status;
  const auto run_function = [&] {
    // With this flag the kernel copies the table without the range, so its size costs nothing.
    if (::close_range(max_descriptor + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0) return function();
    status = make_system_error(errno, "cannot unshare descriptors 0 to {}", max_descriptor);
  };
  try {
    std::thread(run_function).join();
  } catch (const std::system_error& error) {
    return make_system_error(error.code().value(), "clone (limits: ulimit -u, pids.max, memory)");
  }
  return status;
}

void set_process_name(const std::string& role_name) {
  ::prctl(PR_SET_NAME, ("pp:" + role_name).c_str());
}

void exit_process(const Status& status) {
  if (!status) log_error("{}", status.error().message);
  ::_exit(status ? 0 : 1);
}

}  // namespace pagepool
