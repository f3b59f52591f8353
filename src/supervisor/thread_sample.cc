#include "supervisor/thread_sample.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <sstream>

#include "platform/file.h"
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

// The kernel's PF_ flags.
constexpr std::uint64_t kExitingFlag = 0x4;
constexpr std::uint64_t kPostCoreDumpFlag = 0x8;
constexpr std::uint64_t kForkWithoutExecFlag = 0x40;
constexpr std::uint64_t kSignaledFlag = 0x400;
constexpr std::uint64_t kReclaimFlag = 0x800;  // PF_MEMALLOC

struct ThreadStatistics {
  char state_letter = '?';
  int parent_pid = 0;
  std::uint64_t flags = 0;
  Duration kernel_time{};
  bool is_kill_pending = false;
  int thread_count = 0;
};

ThreadStatistics read_statistics(int thread_id) {
  const std::string text = read_thread_file(thread_id, "stat");
  const std::size_t name_end = text.rfind(") ");  // The name itself can contain any character.
  if (name_end == std::string::npos) return {};
  std::istringstream fields(text.substr(name_end + 2));
  char letter = '?';
  std::array<std::uint64_t, 28> numbers{};  // From ppid to signal; see proc(5).
  fields >> letter;
  for (std::uint64_t& number : numbers) fields >> number;
  return {
      letter,
      static_cast<int>(numbers[0]),
      numbers[5],
      static_cast<std::int64_t>(numbers[11]) * Duration(std::nano::den / ::sysconf(_SC_CLK_TCK)),
      (numbers[27] >> (SIGKILL - 1) & 1) != 0,
      static_cast<int>(numbers[16])};
}

bool is_stopped_letter(char letter) { return letter == 'T' || letter == 't'; }

bool has_any_prefix(std::string_view text, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes,
                             [&](std::string_view prefix) { return text.starts_with(prefix); });
}

ThreadState classify_uninterruptible_sleep(std::int64_t system_call,
                                           std::string_view kernel_function) {
  switch (system_call) {
    case -1:
      return ThreadState::kPageFault;
    case SYS_brk:
    case SYS_clone:
    case SYS_clone3:
    case SYS_fallocate:
    case SYS_io_setup:
    case SYS_madvise:
    case SYS_mmap:
    case SYS_mprotect:
    case SYS_mremap:
    case SYS_munmap:
    case SYS_shmat:
    case SYS_shmctl:
      return ThreadState::kLockWait;
    case SYS_close:
    case SYS_io_submit:
    case SYS_io_uring_enter:
    case SYS_openat:
      return ThreadState::kDiskWait;
    default:  // Any other wait may be for a lock whose holder waits for a CPU.
      return has_any_prefix(kernel_function, {"folio_wait_bit", "wait_on_page_bit",
                                              "request_wait_answer", "rpc_wait_bit"})
                 ? ThreadState::kSleeping
                 : ThreadState::kBlocked;
  }
}

// Whether a thread of the same process waits for a CPU or for the kernel.
bool has_delayed_sibling(int thread_id) {
  const auto names = list_directory(fmt::format("/proc/{}/task", thread_id));
  return names && std::ranges::any_of(*names, [](const std::string& name) {
           const char letter = read_statistics(std::stoi(name)).state_letter;
           return letter == 'R' || letter == 'D';
         });
}

ThreadState classify_interruptible_sleep(std::int64_t system_call, int thread_id) {
  switch (system_call) {
    case SYS_futex:
      return has_delayed_sibling(thread_id) ? ThreadState::kLockWait : ThreadState::kSleeping;
    case SYS_clock_nanosleep:
    case SYS_epoll_pwait:
    case SYS_ppoll:
    case SYS_read:
      return ThreadState::kSleeping;
    default:  // As in a call on a data directory that is on FUSE.
      return ThreadState::kBlocked;
  }
}

bool is_freezer_function(std::string_view kernel_function) {
  return has_any_prefix(kernel_function, {"__refrigerator", "do_freezer_trap"});
}

// The waits at memory.high, for an OOM handler, and for the swapper's progress.
bool is_memory_wait_function(std::string_view kernel_function) {
  return has_any_prefix(kernel_function,
                        {"mem_cgroup_handle_over_high", "__mem_cgroup_handle_over_high",
                         "mem_cgroup_oom_synchronize", "throttle_direct_reclaim"});
}

ThreadState classify_sleep(int thread_id, char state_letter) {
  const std::string kernel_function = read_thread_file(thread_id, "wchan");
  if (is_freezer_function(kernel_function)) return ThreadState::kStopped;
  if (is_memory_wait_function(kernel_function)) return ThreadState::kReclaim;
  const std::int64_t system_call = read_first_number(thread_id, "syscall", /*default_value=*/-1);
  return state_letter == 'D' ? classify_uninterruptible_sleep(system_call, kernel_function)
                             : classify_interruptible_sleep(system_call, thread_id);
}

}  // namespace

ThreadSample sample_thread(int thread_id) {
  const ThreadStatistics statistics = read_statistics(thread_id);
  ThreadSample sample{.cpu_time = Duration(read_first_number(thread_id, "schedstat", 0)),
                      .kernel_time = statistics.kernel_time};
  // A killed thread has the same flags while its exit waits for io_uring requests.
  const bool has_taken_signal =
      (statistics.flags & (kSignaledFlag | kExitingFlag)) == kSignaledFlag;
  if (has_taken_signal &&
      read_thread_file(thread_id, "status").find("\nCoreDumping:\t1") != std::string::npos) {
    sample.state = ThreadState::kDumpingCore;
  } else if ((statistics.flags & kReclaimFlag) != 0 && !statistics.is_kill_pending) {
    sample.state = ThreadState::kReclaim;
  } else if (statistics.state_letter == 'R') {
    sample.state = ThreadState::kRunnable;
  } else if ((statistics.is_kill_pending ||
              (has_taken_signal && (statistics.flags & kPostCoreDumpFlag) != 0)) &&
             (statistics.flags & kExitingFlag) == 0) {
    sample.state = ThreadState::kKilled;
  } else if (is_stopped_letter(statistics.state_letter)) {
    sample.state = ThreadState::kStopped;
  } else {
    sample.state = classify_sleep(thread_id, statistics.state_letter);
  }
  return sample;
}

std::optional<int> find_parent_of_stopped_fork(int pid) {
  const ThreadStatistics statistics = read_statistics(pid);
  if (!is_stopped_letter(statistics.state_letter) ||
      (statistics.flags & kForkWithoutExecFlag) == 0) {
    return std::nullopt;
  }
  return statistics.parent_pid;
}

bool is_thread_off_cpu(int thread_id) {
  const char letter = read_statistics(thread_id).state_letter;
  return letter != 'R' && letter != '?';
}

bool is_stopped_by_signal(int thread_id) { return read_statistics(thread_id).state_letter == 'T'; }

bool is_frozen_outside_system_call(int thread_id) {
  const std::string kernel_function = read_thread_file(thread_id, "wchan");
  return is_freezer_function(kernel_function) || kernel_function.starts_with("do_signal_stop");
}

bool is_kill_pending(int thread_id) { return read_statistics(thread_id).is_kill_pending; }

bool has_thread_exited(int thread_id) { return read_statistics(thread_id).state_letter == 'Z'; }

int count_process_threads(int pid) { return read_statistics(pid).thread_count; }

}  // namespace pagepool
