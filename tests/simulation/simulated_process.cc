// The simulated clock, threads, locks and waits of src/platform.

#include <algorithm>
#include <cerrno>

#include "platform/background_task.h"
#include "platform/liveness_lock.h"
#include "platform/wait.h"
#include "simulation/descriptors.h"
#include "simulation/simulated_memory.h"
#include "simulation/simulated_network.h"

namespace pagepool {

using simulation::get_kernel_object;
using simulation::get_scheduler;

namespace {

struct WakeObject final : simulation::ReadableFlag {};

// Only wake_futex() ends a wait, so that a missing call shows as a hang.
struct Futex {
  std::uint64_t wake_count = 0;
  simulation::WaitQueue waiters;
};

Futex& get_futex(const void* address) {
  static std::map<simulation::MemoryLocation, Futex> futexes;
  return futexes[simulation::locate_memory(address)];
}

}  // namespace

TimePoint get_time() { return get_scheduler().get_time(); }

BootTime get_boot_time() {
  const Duration time = get_time().time_since_epoch();
  const std::size_t host_index = get_scheduler().get_host_index();
  return BootTime(time + time / 100 * simulation::get_network().clock_drift_percents[host_index]);
}

Duration get_unix_time() { return get_boot_time().time_since_epoch(); }

void sleep_for(Duration duration) { get_scheduler().sleep_for(duration); }

Status start_thread(std::function<void()> function) {
  get_scheduler().start_thread(get_scheduler().get_current_process(), std::move(function));
  return {};
}

void reserve_task_threads() {}
Status start_task_thread(std::function<void()> function) {
  return start_thread(std::move(function));
}

void LivenessLock::acquire() {
  mutex_.__data.__lock = get_scheduler().get_current_thread()->id;
  get_scheduler().get_current_thread()->liveness_words.push_back(&mutex_.__data.__lock);
}

bool LivenessLock::release() {
  REACH_CALLER_PREEMPTION_POINT();
  int& word = mutex_.__data.__lock;
  if (std::erase(get_scheduler().get_current_thread()->liveness_words, &word) == 0) return false;
  word = 0;
  return true;
}

void wait_on_futex(const Atomic<std::uint32_t>& word, std::uint32_t expected_value,
                   Duration timeout) {
  Futex& futex = get_futex(&word);
  if (word.load() != expected_value) return;
  const auto is_woken = [&futex, initial_count = futex.wake_count] {
    futex.waiters.add_current_thread();
    return futex.wake_count != initial_count;
  };
  while (!get_scheduler().wait_until(is_woken, timeout) &&
         get_scheduler().get_current_process().ignores_timeout(timeout)) {
  }
}

bool spin_on_futex(const Atomic<std::uint32_t>& word, std::uint32_t expected_value,
                   Duration /*timeout*/) {
  return word.load() != expected_value;
}

void wake_futex(const Atomic<std::uint32_t>& word) {
  reach_preemption_point();
  Futex& futex = get_futex(&word);
  ++futex.wake_count;
  futex.waiters.wake_threads();
}

std::uint32_t wait_until_readable(std::span<const int> descriptors, Duration timeout) {
  std::array<pollfd, 32> requests;
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    requests.at(index) = {.fd = descriptors[index], .events = POLLIN};
  }
  simulation::poll_descriptors(std::span(requests).first(descriptors.size()), timeout);
  std::uint32_t readable_mask = 0;
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    if (requests[index].revents != 0) readable_mask |= 1U << index;
  }
  return readable_mask;
}

Result<FileDescriptor> create_wake_event() {
  return simulation::add_descriptor(std::make_shared<WakeObject>());
}

Result<FileDescriptor> create_wake_pipe() { return create_wake_event(); }

Result<FileDescriptor> open_wake_pipe(int owner_pid, int owner_descriptor) {
  REACH_CALLER_PREEMPTION_POINT();
  const auto pipe = std::dynamic_pointer_cast<WakeObject>(
      find_kernel_object(*get_scheduler().get_thread(owner_pid).process, owner_descriptor));
  if (!pipe) return make_system_error(ENOENT, "cannot open a wake pipe of pid {}", owner_pid);
  return simulation::add_descriptor(pipe);
}

void signal_wake_descriptor(int descriptor) {
  REACH_CALLER_PREEMPTION_POINT();
  get_kernel_object<WakeObject>(descriptor)->set_flag();
}

void drain_wake_descriptor(int descriptor) {
  if (descriptor >= 0) get_kernel_object<WakeObject>(descriptor)->is_set = false;
}

// The word is 2 while a thread may be waiting.
SIMULATED_FUNCTION(int, pthread_mutex_lock)(pthread_mutex_t* mutex) {
  int& word = mutex->__data.__lock;
  if (word == 0) return word++;
  simulation::Thread& thread = *get_scheduler().get_current_thread();
  thread.is_waiting_for_mutex = true;
  const auto try_lock = [&word] {
    get_futex(&word).waiters.add_current_thread();
    return std::exchange(word, 2) == 0;
  };
  get_scheduler().wait_until(try_lock, Duration::max());
  thread.is_waiting_for_mutex = false;
  return 0;
}

SIMULATED_FUNCTION(int, pthread_mutex_unlock)(pthread_mutex_t* mutex) {
  int& word = mutex->__data.__lock;
  if (std::exchange(word, 0) == 2) get_futex(&word).waiters.wake_threads();
  return 0;
}

// A fault signal must end the run.
SIMULATED_FUNCTION(int, sigaction)
(int /*signal_number*/, const void* /*action*/, void* /*old_action*/) { return 0; }

// These two label the log records.
SIMULATED_FUNCTION(int, getpid)() { return get_scheduler().get_current_process().pid; }

SIMULATED_FUNCTION(int, clock_gettime)(clockid_t /*clock*/, timespec* time) {
  *time = {get_unix_time().count() / std::nano::den, get_unix_time().count() % std::nano::den};
  return 0;
}

}  // namespace pagepool
