#pragma once

#include <sys/types.h>

#include <csignal>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"

namespace pagepool {

struct ChildOptions {
  std::string executable_path = "/proc/self/exe";
  std::vector<std::string> arguments;
  std::string log_path;  // The child appends its stdout and stderr to this file.
  int exit_signal = SIGTERM;
};

// A process that receives `exit_signal` when the thread that spawned it exits, and from the
// destructor, which then waits for it.
class ChildProcess {
 public:
  static Result<ChildProcess> spawn(const ChildOptions& options);

  ChildProcess(ChildProcess&& other) noexcept
      : pid_(std::exchange(other.pid_, 0)),
        log_path_(std::move(other.log_path_)),
        exit_signal_(other.exit_signal_),
        exit_code_(other.exit_code_) {}
  ChildProcess& operator=(ChildProcess&&) = delete;
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }

  // Returns the exit code, or 128 plus the number of the fatal signal, once the child has exited.
  std::optional<int> poll_exit_code();

  // Requires an exit code. Returns text that has it and the last lines of the log.
  [[nodiscard]] std::string describe_exit() const;

  // Sends `exit_signal`, and SIGCONT in case the child is stopped.
  void request_exit() const;

 private:
  ChildProcess(pid_t pid, const ChildOptions& options)
      : pid_(pid), log_path_(options.log_path), exit_signal_(options.exit_signal) {}
  [[nodiscard]] bool is_reaped() const { return pid_ == 0 || exit_code_.has_value(); }

  pid_t pid_;  // 0 after a move.
  std::string log_path_;
  int exit_signal_;
  std::optional<int> exit_code_;
};

}  // namespace pagepool
