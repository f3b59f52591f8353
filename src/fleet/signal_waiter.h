#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <optional>

#include "base/log.h"
#include "base/units.h"
#include "platform/exit_signals.h"

namespace pagepool {

// Blocks the exit signals and SIGCHLD for the rest of the process's life, so that they can be
// received synchronously. Construct it before any thread starts.
class SignalWaiter {
 public:
  SignalWaiter() {
    ::sigemptyset(&signals_);
    ::sigaddset(&signals_, SIGCHLD);
    for (const int signal_number : list_exit_signals()) ::sigaddset(&signals_, signal_number);
    ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns true after an exit signal, which it logs, and false after SIGCHLD or `timeout`.
  [[nodiscard]] bool wait_for_exit_signal(std::optional<Duration> timeout = std::nullopt) const {
    const std::int64_t nanoseconds = timeout.value_or(Duration::zero()).count();
    const timespec interval{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
    const auto signal_number = static_cast<int>(
        TEMP_FAILURE_RETRY(::sigtimedwait(&signals_, nullptr, timeout ? &interval : nullptr)));
    if (signal_number < 0 || signal_number == SIGCHLD) return false;
    log_info("received signal {} ({}): stopping", signal_number, ::strsignal(signal_number));
    return true;
  }

 private:
  sigset_t signals_;
};

}  // namespace pagepool
