#include "platform/wait.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <tuple>

#include "platform/clock.h"

namespace pagepool {
namespace {

timespec convert_to_timespec(Duration duration) {
  const std::int64_t nanoseconds = std::max<std::int64_t>(duration.count(), 0);
  return {.tv_sec = nanoseconds / std::nano::den, .tv_nsec = nanoseconds % std::nano::den};
}

}  // namespace

void wait_on_futex(const Atomic<std::uint32_t>& word, std::uint32_t expected_value,
                   Duration timeout) {
  const timespec relative_timeout = convert_to_timespec(timeout);
  ::syscall(SYS_futex, &word, FUTEX_WAIT, expected_value, &relative_timeout);
}

bool spin_on_futex(const Atomic<std::uint32_t>& word, std::uint32_t expected_value,
                   Duration timeout) {
  for (const TimePoint deadline = get_time() + timeout; word.load() == expected_value;) {
    if (get_time() >= deadline) return false;
    __builtin_ia32_pause();
  }
  return true;
}

void wake_futex(const Atomic<std::uint32_t>& word) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX);
}

std::uint32_t wait_until_readable(std::span<const int> descriptors, Duration timeout) {
  std::array<pollfd, 32> requests{};
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    requests.at(index) = {.fd = descriptors[index], .events = POLLIN};
  }
  const timespec relative_timeout = convert_to_timespec(timeout);
  ::ppoll(requests.data(), descriptors.size(), &relative_timeout, nullptr);
  std::uint32_t readable_mask = 0;
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    if (requests[index].revents != 0) readable_mask |= 1U << index;
  }
  return readable_mask;
}

Result<FileDescriptor> create_wake_event() {
  FileDescriptor event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!event.is_valid()) return make_system_error(errno, "cannot create an eventfd");
  return event;
}

Result<FileDescriptor> create_wake_pipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "cannot create a pipe");
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  // At the default size, 1,024 pipes would exhaust fs.pipe-user-pages-soft.
  ::fcntl(read_end.get(), F_SETPIPE_SZ, PIPE_BUF);
  return open_wake_pipe(::getpid(), read_end.get());
}

Result<FileDescriptor> open_wake_pipe(int owner_pid, int owner_descriptor) {
  const std::string path = fmt::format("/proc/{}/fd/{}", owner_pid, owner_descriptor);
  FileDescriptor pipe(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!pipe.is_valid()) return make_system_error(errno, "cannot open the wake pipe {}", path);
  return pipe;
}

void signal_wake_descriptor(int descriptor) {
  const std::uint64_t increment = 1;
  // EAGAIN means that the descriptor is readable already.
  std::ignore = ::write(descriptor, &increment, sizeof(increment));
}

void drain_wake_descriptor(int descriptor) {
  std::array<char, PIPE_BUF> signals;
  std::ignore = ::read(descriptor, signals.data(), signals.size());
}

void wake_parent_process() { ::kill(::getppid(), SIGCHLD); }

}  // namespace pagepool
