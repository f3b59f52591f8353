#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"

namespace pagepool {

// A process that runs this executable with other arguments. It receives SIGTERM when the thread
// that spawned it exits, and from the destructor, which then waits for it.
class ChildProcess {
 public:
  // The child appends its stdout and stderr to the file at `log_path`.
  static Result<ChildProcess> spawn(const std::vector<std::string>& arguments,
                                    const std::string& log_path);

  ChildProcess(ChildProcess&& other) noexcept
      : pid_(std::exchange(other.pid_, 0)),
        log_path_(std::move(other.log_path_)),
        exit_code_(other.exit_code_) {}
  ChildProcess& operator=(ChildProcess&&) = delete;
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }

  // Returns the exit code, or 128 plus the number of the fatal signal, once the child has exited.
  std::optional<int> poll_exit_code();

  // Requires an exit code. Returns text that has it and the last lines of the log.
  [[nodiscard]] std::string describe_exit() const;

  // Sends SIGTERM, and SIGCONT in case the child is stopped.
  void request_exit() const;

 private:
  ChildProcess(pid_t pid, std::string log_path) : pid_(pid), log_path_(std::move(log_path)) {}
  [[nodiscard]] bool is_reaped() const { return pid_ == 0 || exit_code_.has_value(); }

  pid_t pid_;  // 0 after a move.
  std::string log_path_;
  std::optional<int> exit_code_;
};

}  // namespace pagepool
