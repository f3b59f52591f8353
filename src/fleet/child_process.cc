#include "fleet/child_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>

namespace pagepool {

Result<ChildProcess> ChildProcess::spawn(const std::vector<std::string>& arguments,
                                         int output_descriptor, int error_descriptor) {
  std::error_code error;
  std::string executable_path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_system_error(error.value(), "cannot read /proc/self/exe");
  std::vector<char*> argument_pointers{executable_path.data()};
  for (const std::string& argument : arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);

  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "cannot start pagepool {}: fork", arguments.front());
  if (pid > 0) return ChildProcess(pid);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (::getppid() == parent_pid && ::dup2(output_descriptor, STDOUT_FILENO) >= 0 &&
      ::dup2(error_descriptor, STDERR_FILENO) >= 0) {
    ::execv(executable_path.c_str(), argument_pointers.data());
  }
  ::_exit(127);
}

ChildProcess::~ChildProcess() {
  request_exit();
  if (!is_reaped()) TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

std::optional<int> ChildProcess::poll_exit_code() {
  int wait_status = 0;
  if (!is_reaped() && ::waitpid(pid_, &wait_status, WNOHANG) == pid_) {
    exit_code_ = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
  }
  return exit_code_;
}

void ChildProcess::request_exit() const {
  if (is_reaped()) return;
  ::kill(pid_, SIGTERM);
  ::kill(pid_, SIGCONT);
}

}  // namespace pagepool
