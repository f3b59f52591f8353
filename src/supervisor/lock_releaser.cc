#include "supervisor/lock_releaser.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "platform/background_task.h"
#include "platform/file.h"
#include "platform/liveness_lock.h"
#include "platform/unreferenced_call.h"
#include "platform/wait.h"
#include "supervisor/thread_sample.h"

namespace pagepool {
namespace {

constexpr Duration kThreadPollInterval = std::chrono::milliseconds(2);
// The freezer of cgroup version 1 keeps every thread from exiting, so no death signal arrives.
constexpr timespec kKillPollInterval = {.tv_nsec = 200'000'000};

// Shared by a process and its releaser, which has its own address space and so its own memory lock.
struct ReleaserState {
  int pid;
  int pid_descriptor;
  int clone_errno;
  Atomic<std::uint32_t> may_clone;
  Atomic<std::uint32_t> has_cloned;
  LivenessLock parent_liveness;
  UnreferencedCallTable calls;
};

void set_futex_flag(Atomic<std::uint32_t>& flag) {
  flag.store(1);
  wake_futex(flag);
}

void wait_for_futex_flag(const Atomic<std::uint32_t>& flag) {
  while (flag.load() == 0) wait_on_futex(flag, 0, Duration::max());
}

// A thread that sleeps with SIGKILL pending does not return to user space. Only then is its element
// of `calls` final.
bool are_threads_fenced(const ReleaserState& state) {
  const auto names = list_directory(fmt::format("/proc/{}/task", state.pid));
  const auto is_fenced = [&](const std::string& name) {
    const int thread_id = std::stoi(name);
    return has_thread_exited(thread_id) ||
           (is_thread_off_cpu(thread_id) &&
            std::count(state.calls.begin(), state.calls.end(), thread_id) == 0);
  };
  // A listing can omit a thread if another one exits meanwhile.
  return names && std::ranges::all_of(*names, is_fenced) &&
         count_process_threads(state.pid) == std::ssize(*names) &&
         list_directory(fmt::format("/proc/{}/task", state.pid))
                 .value_or(std::vector<std::string>()) == *names;
}

[[noreturn]] void run_releaser(const ReleaserState& state,
                               const std::function<void()>& close_descriptors) {
  ::prctl(PR_SET_NAME, "pp:releaser");
  // It ends with its process. The death signal also resumes it if it has been stopped.
  sigset_t signals;
  ::sigfillset(&signals);
  ::sigprocmask(SIG_SETMASK, &signals, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGCONT);
  while (state.parent_liveness.is_held() && !is_kill_pending(state.pid))
    ::sigtimedwait(&signals, nullptr, &kKillPollInterval);
  while (wait_until_readable({&state.pid_descriptor, 1}, kThreadPollInterval) == 0 &&
         !are_threads_fenced(state)) {
  }
  close_descriptors();
  ::_exit(0);
}

// The releaser's parent. It only sleeps, so a kill ends it whatever the other threads do. A second
// releaser could inherit their locks, so after the death of the first the process is replaced.
void run_releaser_parent(ReleaserState& state, const std::function<void()>& close_descriptors) {
  state.parent_liveness.acquire();
  wait_for_futex_flag(
      state.may_clone);  // Unlike fork(), clone() does not take the locks of malloc.
  const auto pid = ::syscall(SYS_clone, CLONE_FILES | SIGCHLD, nullptr, nullptr, nullptr, nullptr);
  if (pid == 0) run_releaser(state, close_descriptors);
  state.clone_errno = pid < 0 ? errno : 0;
  set_futex_flag(state.has_cloned);
  if (pid < 0) return;
  while (::waitpid(static_cast<int>(pid), nullptr, 0) < 0 && errno == EINTR) {
  }
  ::kill(state.pid, SIGKILL);
  while (true) ::pause();
}

}  // namespace

Status start_lock_releaser(const std::function<void()>& close_descriptors) {
  void* memory = ::mmap(nullptr, sizeof(ReleaserState), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, /*fd=*/-1, /*offset=*/0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map the releaser's state");
  ReleaserState& state = *static_cast<ReleaserState*>(memory);
  state.pid = ::getpid();
  state.pid_descriptor = static_cast<int>(::syscall(SYS_pidfd_open, state.pid, 0));
  if (state.pid_descriptor < 0) return make_system_error(errno, "pidfd_open(pid={})", state.pid);
  set_unreferenced_call_table(state.calls);
  PAGEPOOL_TRY(start_thread([&] { run_releaser_parent(state, close_descriptors); }));
  set_futex_flag(state.may_clone);
  wait_for_futex_flag(state.has_cloned);
  if (state.clone_errno == 0) return {};
  return make_system_error(state.clone_errno, "cannot start the releaser of the file locks");
}

}  // namespace pagepool
