// The simulated clock, threads, locks, descriptors and waits of src/platform.

#include <algorithm>

#include "platform/background_task.h"
#include "platform/liveness_lock.h"
#include "platform/wait.h"
#include "simulation/descriptors.h"

namespace pagepool {

using simulation::get_kernel_object;
using simulation::get_scheduler;

namespace {

constexpr int kFirstSimulatedDescriptor = 1 << 24;

struct WakeObject final : simulation::KernelObject {
  [[nodiscard]] bool is_readable() const override { return is_signaled; }
  bool is_signaled = false;
};

std::map<int, std::shared_ptr<WakeObject>> wake_pipes;
// Only wake_futex() ends a wait, so that a missing call shows as a hang.
std::map<const void*, std::uint64_t> futex_wake_counts;

}  // namespace

FileDescriptor simulation::add_descriptor(std::shared_ptr<KernelObject> object) {
  static int next_descriptor = kFirstSimulatedDescriptor;
  get_scheduler().get_current_process().descriptors[next_descriptor] = std::move(object);
  return FileDescriptor(next_descriptor++);
}

void reach_preemption_point() {
  get_scheduler().reach_preemption_point(__builtin_return_address(0));
}

TimePoint get_time() { return get_scheduler().get_time(); }

Duration get_unix_time() { return get_time().time_since_epoch(); }

void sleep_for(Duration duration) { get_scheduler().sleep_for(duration); }

Status start_thread(std::function<void()> function) {
  get_scheduler().start_thread(get_scheduler().get_current_process(), std::move(function));
  return {};
}

void LivenessLock::acquire() {
  mutex_.__data.__lock = get_scheduler().get_current_process().pid;
  get_scheduler().get_current_thread()->liveness_words.push_back(&mutex_.__data.__lock);
}

bool LivenessLock::release() {
  mutex_.__data.__lock = 0;
  get_scheduler().notify_waiters();
  return std::erase(get_scheduler().get_current_thread()->liveness_words, &mutex_.__data.__lock) !=
         0;
}

void wait_on_futex(const Atomic<std::uint32_t>& word, std::uint32_t expected_value,
                   Duration timeout) {
  const std::uint64_t& wake_count = futex_wake_counts[&word];
  if (word.load() != expected_value) return;
  get_scheduler().wait_until(
      [&, initial_count = wake_count] { return wake_count != initial_count; }, timeout);
}

void wake_futex(const Atomic<std::uint32_t>& word) {
  reach_preemption_point();
  ++futex_wake_counts[&word];
  get_scheduler().notify_waiters();
}

std::uint32_t wait_until_readable(std::span<const int> descriptors, Duration timeout) {
  std::uint32_t readable_mask = 0;
  const auto poll_descriptors = [&] {
    for (std::size_t index = 0; index < descriptors.size(); ++index) {
      if (descriptors[index] >= 0 &&
          get_kernel_object<simulation::KernelObject>(descriptors[index])->is_readable()) {
        readable_mask |= 1U << index;
      }
    }
    return readable_mask != 0;
  };
  get_scheduler().wait_until(poll_descriptors, timeout);
  return readable_mask;
}

Result<FileDescriptor> create_wake_event() {
  return simulation::add_descriptor(std::make_shared<WakeObject>());
}

Result<FileDescriptor> create_wake_pipe() {
  const auto pipe = std::make_shared<WakeObject>();
  FileDescriptor descriptor = simulation::add_descriptor(pipe);
  wake_pipes[descriptor.get()] = pipe;
  return descriptor;
}

Result<FileDescriptor> open_wake_pipe(int /*owner_pid*/, int owner_descriptor) {
  return simulation::add_descriptor(wake_pipes.at(owner_descriptor));
}

void signal_wake_descriptor(int descriptor) {
  get_scheduler().reach_preemption_point(__builtin_return_address(0));
  get_kernel_object<WakeObject>(descriptor)->is_signaled = true;
  get_scheduler().notify_waiters();
}

void drain_wake_descriptor(int descriptor) {
  get_kernel_object<WakeObject>(descriptor)->is_signaled = false;
}

}  // namespace pagepool

// The linker's --wrap option redirects the calls in inline code, and prescribes these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

int __real_close(int descriptor);

int __wrap_close(int descriptor) {
  if (descriptor < pagepool::kFirstSimulatedDescriptor) return __real_close(descriptor);
  pagepool::get_scheduler().get_current_process().descriptors.erase(descriptor);
  return 0;
}

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  pagepool::get_scheduler().wait_until([mutex] { return mutex->__data.__lock == 0; },
                                       pagepool::Duration::max());
  mutex->__data.__lock = 1;
  return 0;
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  mutex->__data.__lock = 0;
  pagepool::get_scheduler().notify_waiters();
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
