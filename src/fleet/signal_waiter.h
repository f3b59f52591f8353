#pragma once

#include <csignal>
#include <initializer_list>
#include <optional>

#include "base/units.h"

namespace pagepool {

inline bool is_exit_signal(int signal_number) {
  return signal_number == SIGINT || signal_number == SIGTERM;
}

// Blocks signals for the rest of the process's life, so that they can be received synchronously.
// Construct it before any thread starts.
class SignalWaiter {
 public:
  SignalWaiter(std::initializer_list<int> signal_numbers) {
    ::sigemptyset(&signals_);
    for (const int signal_number : signal_numbers) ::sigaddset(&signals_, signal_number);
    ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns the number of the signal, or 0 after `timeout`.
  int wait_for_signal(std::optional<Duration> timeout = std::nullopt) const {
    const std::int64_t nanoseconds = timeout.value_or(Duration::zero()).count();
    const timespec interval{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
    const auto signal_number =
        TEMP_FAILURE_RETRY(::sigtimedwait(&signals_, nullptr, timeout ? &interval : nullptr));
    return signal_number < 0 ? 0 : static_cast<int>(signal_number);
  }

 private:
  sigset_t signals_;
};

}  // namespace pagepool
