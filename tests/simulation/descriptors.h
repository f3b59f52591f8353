#pragma once

#include <poll.h>

#include <memory>
#include <span>

#include "platform/file_descriptor.h"
#include "simulation/scheduler.h"

// The linker's --wrap option redirects the production code's calls of the C library's `name` here.
#define SIMULATED_FUNCTION(result_type, name) extern "C" result_type __wrap_##name

// Counts faults per caller of the enclosing function.
#define REACH_CALLER_PREEMPTION_POINT() \
  ::pagepool::simulation::get_scheduler().reach_preemption_point(__builtin_return_address(0))

namespace pagepool::simulation {

// Above any real descriptor, so a call that is not simulated fails with EBADF.
inline constexpr int kFirstDescriptor = 1 << 24;

// What a descriptor refers to. Events are those of poll(2), which epoll(7) shares.
class KernelObject {
 public:
  KernelObject() = default;
  KernelObject(const KernelObject&) = delete;
  KernelObject& operator=(const KernelObject&) = delete;
  virtual ~KernelObject() = default;

  [[nodiscard]] virtual std::uint32_t get_events() const { return 0; }

  // Call it whenever `events` occur, even if they were already pending.
  void signal_events(std::uint32_t events);

  WaitQueue waiters;
  std::vector<std::weak_ptr<KernelObject>> epoll_instances;

 protected:
  // Called on each of the `epoll_instances` of `source`.
  virtual void observe_events(const KernelObject& /*source*/, std::uint32_t /*events*/) {}
};

// An object that is readable while a flag is set.
struct ReadableFlag : KernelObject {
  [[nodiscard]] std::uint32_t get_events() const override { return is_set ? POLLIN : 0; }
  void set_flag() {
    is_set = true;
    signal_events(POLLIN);
  }

  bool is_set = false;
};

// Adds `object` to the current process's descriptor table, with the lowest free number.
FileDescriptor add_descriptor(std::shared_ptr<KernelObject> object);

// Returns null if the descriptor is not open.
[[nodiscard]] const std::shared_ptr<KernelObject>& find_kernel_object(const Process& process,
                                                                      int descriptor);

template <typename T>
std::shared_ptr<T> get_kernel_object(int descriptor) {
  const Process& process = get_scheduler().get_current_process();
  auto object = std::dynamic_pointer_cast<T>(find_kernel_object(process, descriptor));
  SIMULATION_REQUIRE(object, "descriptor {} of {} {} is closed or has another type",
                     descriptor - kFirstDescriptor, process.name, process.pid);
  return object;
}

// As poll(2).
int poll_descriptors(std::span<pollfd> requests, Duration timeout);

// Sets errno and returns -1.
int fail_with_errno(int system_errno);

}  // namespace pagepool::simulation
