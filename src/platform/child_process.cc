#include "platform/child_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "base/text.h"
#include "platform/file.h"
#include "platform/text_file.h"

namespace pagepool {

Result<ChildProcess> ChildProcess::spawn(const ChildOptions& options) {
  PAGEPOOL_ASSIGN(const File log, File::open_path(options.log_path, O_WRONLY | O_CREAT | O_APPEND));
  // The resolved path gives the child its name. /proc/self/exe has none once the file is replaced.
  std::error_code error;
  std::string executable_path = std::filesystem::canonical(options.executable_path, error);
  if (error || options.executable_path != ChildOptions().executable_path)
    executable_path = options.executable_path;
  std::vector<char*> argument_pointers{executable_path.data()};
  for (const std::string& argument : options.arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);

  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "cannot start {}: fork", executable_path);
  if (pid > 0) return ChildProcess(pid, options);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::setpgid(0, 0);  // A terminal's SIGINT reaches only the parent, which stops the child once.
  ::prctl(PR_SET_PDEATHSIG, options.exit_signal);
  if (::getppid() == parent_pid && ::dup2(log.get_descriptor(), STDOUT_FILENO) >= 0 &&
      ::dup2(log.get_descriptor(), STDERR_FILENO) >= 0) {
    ::execv(executable_path.c_str(), argument_pointers.data());
    ::dprintf(STDERR_FILENO, "cannot execute %s: %m\n", executable_path.c_str());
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

std::string ChildProcess::describe_exit() const {
  constexpr std::size_t kQuotedBytes = 200;
  std::string log = read_text_file(log_path_).value_or("");
  log.erase(0, log.rfind('\n', log.size() - std::min(log.size(), kQuotedBytes)) + 1);
  std::ranges::replace(log, '\n', ' ');
  return fmt::format("exited with code {}; {} ends with: {}", *exit_code_, log_path_,
                     trim_whitespace(log));
}

void ChildProcess::request_exit() const {
  if (is_reaped()) return;
  ::kill(pid_, exit_signal_);
  ::kill(pid_, SIGCONT);
}

}  // namespace pagepool
