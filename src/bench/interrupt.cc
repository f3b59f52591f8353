#include "bench/interrupt.h"

#include <atomic>
#include <csignal>

namespace pagepool::bench {
namespace {

std::atomic<int> received_signal_number;

}  // namespace

void install_interrupt_handler() {
  struct sigaction action {};
  action.sa_handler = [](int signal_number) { received_signal_number = signal_number; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) ::sigaction(signal_number, &action, nullptr);
}

Status check_interrupt() {
  const int signal_number = received_signal_number.load();
  if (signal_number == 0) return {};
  return make_error(ErrorCode::kIo, "interrupted by signal {}", signal_number);
}

}  // namespace pagepool::bench
