#include "supervisor/thread_sample.h"

#include <sys/syscall.h>

#include <array>
#include <charconv>
#include <sstream>

#include "platform/text_file.h"

namespace pagepool {
namespace {

// None of the files read here takes the thread's memory lock, so a read cannot block on it.
std::string read_thread_file(int thread_id, std::string_view name) {
  return read_text_file(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name)).value_or("");
}

std::int64_t read_first_number(int thread_id, std::string_view name, std::int64_t default_value) {
  const std::string text = read_thread_file(thread_id, name);
  std::int64_t number = default_value;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// Returns the fields from the state letter on, or "?".
std::string read_stat_fields(int thread_id) {
  const std::string text = read_thread_file(thread_id, "stat");
  const std::size_t name_end = text.rfind(") ");  // The name itself can contain any character.
  return name_end == std::string::npos ? "?" : text.substr(name_end + 2);
}

char read_state_letter(int thread_id) { return read_stat_fields(thread_id)[0]; }

bool is_stopped_letter(char letter) { return letter == 'T' || letter == 't'; }

ThreadState classify_uninterruptible_sleep(int thread_id) {
  switch (read_first_number(thread_id, "syscall", /*default_value=*/-1)) {
    case -1:
      return ThreadState::kPageFault;
    case SYS_madvise:
    case SYS_mmap:
    case SYS_mprotect:
    case SYS_mremap:
    case SYS_munmap:
    case SYS_shmat:
    case SYS_shmctl:
      return ThreadState::kMemoryWait;
    case SYS_close:
    case SYS_io_submit:
    case SYS_io_uring_enter:
    case SYS_openat:
      return ThreadState::kDiskWait;
    default:
      return ThreadState::kBlocked;
  }
}

}  // namespace

ThreadSample sample_thread(int thread_id) {
  ThreadSample sample{.cpu_time = Duration(read_first_number(thread_id, "schedstat", 0))};
  const char letter = read_state_letter(thread_id);
  if (letter == 'R') sample.state = ThreadState::kRunnable;
  if (is_stopped_letter(letter)) sample.state = ThreadState::kStopped;
  if (letter == 'D') sample.state = classify_uninterruptible_sleep(thread_id);
  return sample;
}

std::optional<int> find_parent_of_stopped_fork(int pid) {
  constexpr std::int64_t kForkWithoutExecFlag = 0x40;  // PF_FORKNOEXEC
  std::istringstream fields(read_stat_fields(pid));
  char letter = '?';
  std::array<std::int64_t, 6> numbers{};  // From ppid to flags; see proc(5).
  fields >> letter;
  for (std::int64_t& number : numbers) fields >> number;
  if (!is_stopped_letter(letter) || (numbers.back() & kForkWithoutExecFlag) == 0) {
    return std::nullopt;
  }
  return static_cast<int>(numbers.front());
}

bool is_thread_off_cpu(int thread_id) {
  const char letter = read_state_letter(thread_id);
  return letter != 'R' && letter != '?';
}

std::string_view describe_thread_state(ThreadState state) {
  constexpr std::array kDescriptions = {"running",
                                        "stopped",
                                        "waiting for a kernel memory lock",
                                        "waiting for the disk",
                                        "waiting in a page fault",
                                        "blocked"};
  return kDescriptions.at(static_cast<std::size_t>(state));
}

}  // namespace pagepool
