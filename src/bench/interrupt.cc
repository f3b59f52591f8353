#include "bench/interrupt.h"

#include <atomic>

#include "platform/exit_signals.h"

namespace pagepool::bench {
namespace {

std::atomic<int> received_signal_number;

}  // namespace

void install_interrupt_handler() {
  struct sigaction action {};
  action.sa_handler = [](int signal_number) { received_signal_number = signal_number; };
  for (const int signal_number : list_exit_signals()) {
    // When a terminal closes, both the shell and the kernel send SIGHUP.
    action.sa_flags = signal_number == SIGHUP ? SA_RESTART : SA_RESTART | SA_RESETHAND;
    ::sigaction(signal_number, &action, nullptr);
  }
}

Status check_interrupt() {
  const int signal_number = received_signal_number.load();
  if (signal_number == 0) return {};
  return make_error(ErrorCode::kIo, "interrupted by signal {}", signal_number);
}

}  // namespace pagepool::bench
