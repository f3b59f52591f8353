#include "supervisor/signals.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>
#include <vector>

#include "base/log.h"

namespace pagepool {
namespace {

void exit_successfully(int /*signal_number*/) { ::_exit(0); }

// A closed terminal sends SIGHUP to the whole process group, and log rotation scripts send it or
// SIGUSR1 by convention.
std::vector<int> list_ignored_signals() {
  std::vector<int> signal_numbers = {SIGHUP,    SIGUSR1, SIGUSR2, SIGALRM,
                                     SIGVTALRM, SIGIO,   SIGPWR,  SIGXCPU};
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) signal_numbers.push_back(number);
  return signal_numbers;
}

}  // namespace

void set_startup_signal_actions() {
  std::signal(SIGTERM, exit_successfully);
  std::signal(SIGINT, exit_successfully);
  for (const int signal_number : list_ignored_signals()) std::signal(signal_number, SIG_IGN);
}

Result<FileDescriptor> open_signal_descriptor() {
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the children's exits.
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGCHLD}) ::sigaddset(&signals, signal_number);
  // Linux queues a blocked signal even if its action is SIG_IGN.
  for (const int signal_number : list_ignored_signals()) ::sigaddset(&signals, signal_number);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error(errno, "cannot create a signalfd");
  return descriptor;
}

bool receive_stop_signal(const FileDescriptor& descriptor) {
  bool is_stop_requested = false;
  for (signalfd_siginfo signal{}; ::read(descriptor.get(), &signal, sizeof(signal)) > 0;) {
    const int number = static_cast<int>(signal.ssi_signo);
    if (number == SIGCHLD) continue;
    const bool is_stop_signal = number == SIGTERM || number == SIGINT;
    log_info("received signal {} ({}) from pid {}: {}", number, ::strsignal(number), signal.ssi_pid,
             is_stop_signal ? "stopping" : "ignored; send SIGTERM to stop");
    is_stop_requested |= is_stop_signal;
  }
  return is_stop_requested;
}

void terminate_process_after(std::chrono::seconds timeout) {
  std::signal(SIGALRM, SIG_DFL);
  ::alarm(timeout.count());
}

}  // namespace pagepool
