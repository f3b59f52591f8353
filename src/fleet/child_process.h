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
  // `output_descriptor` and `error_descriptor` become the child's stdout and stderr.
  static Result<ChildProcess> spawn(const std::vector<std::string>& arguments,
                                    int output_descriptor, int error_descriptor);

  ChildProcess(ChildProcess&& other) noexcept
      : pid_(std::exchange(other.pid_, 0)), exit_code_(other.exit_code_) {}
  ChildProcess& operator=(ChildProcess&&) = delete;
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }

  // Returns the exit code, or 128 plus the number of the fatal signal, once the child has exited.
  std::optional<int> poll_exit_code();

  // Sends SIGTERM, and SIGCONT in case the child is stopped.
  void request_exit() const;

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  [[nodiscard]] bool is_reaped() const { return pid_ == 0 || exit_code_.has_value(); }

  pid_t pid_;  // 0 after a move.
  std::optional<int> exit_code_;
};

}  // namespace pagepool
