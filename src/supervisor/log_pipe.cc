#include "supervisor/log_pipe.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <string_view>

#include "base/units.h"
#include "supervisor/signals.h"

namespace pagepool {
namespace {

constexpr int kPipeCapacityBytes = kMiB;

volatile std::sig_atomic_t supervisor_pid = 0;

void handle_continue_signal(int /*signal_number*/) {
  if (::getppid() != supervisor_pid) terminate_process_after(std::chrono::seconds(1));
}

// Discards `text` if stderr fails.
void write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t size_bytes = TEMP_FAILURE_RETRY(::write(STDERR_FILENO, text.data(), text.size()));
    if (size_bytes >= 0) {
      text.remove_prefix(size_bytes);
      continue;
    }
    if (errno != EAGAIN) return;
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    ::poll(&request, 1, -1);
  }
}

Status run_logger(int read_end) {
  // The last records of a supervisor that crashed are the ones that matter, so its death only
  // starts a timer. SIGCONT also reaches a logger that is stopped.
  supervisor_pid = ::getppid();
  std::signal(SIGTERM, SIG_IGN);
  std::signal(SIGCONT, handle_continue_signal);
  ::prctl(PR_SET_PDEATHSIG, SIGCONT);
  std::array<char, 64 * kKiB> buffer;
  while (true) {
    const ssize_t size_bytes = TEMP_FAILURE_RETRY(::read(read_end, buffer.data(), buffer.size()));
    if (size_bytes < 0) return make_system_error(errno, "cannot read the log pipe");
    if (size_bytes == 0) return {};
    write_to_stderr({buffer.data(), static_cast<std::size_t>(size_bytes)});
  }
}

}  // namespace

Result<LogPipe> LogPipe::create() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "cannot create a pipe");
  ::fcntl(ends[1], F_SETFL, O_NONBLOCK);
  ::fcntl(ends[1], F_SETPIPE_SZ, kPipeCapacityBytes);  // A smaller pipe only drops records sooner.
  return LogPipe{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

ProcessDefinition LogPipe::define_logger() const {
  return {kLoggerName, {read_end.get()}, [this] {
            ::close(write_end.get());
            return run_logger(read_end.get());
          }};
}

}  // namespace pagepool
