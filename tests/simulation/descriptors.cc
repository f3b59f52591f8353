#include "simulation/descriptors.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

namespace pagepool::simulation {

void KernelObject::signal_events(std::uint32_t events) {
  waiters.wake_threads();
  std::erase_if(epoll_instances, [&](const std::weak_ptr<KernelObject>& reference) {
    const std::shared_ptr<KernelObject> instance = reference.lock();
    if (instance) instance->observe_events(*this, events);
    return instance == nullptr;
  });
}

FileDescriptor add_descriptor(std::shared_ptr<KernelObject> object) {
  auto& table = get_scheduler().get_current_process().descriptors;
  const std::size_t index = std::find(table.begin(), table.end(), nullptr) - table.begin();
  table.resize(std::max(table.size(), index + 1));
  table[index] = std::move(object);
  return FileDescriptor(kFirstDescriptor + static_cast<int>(index));
}

const std::shared_ptr<KernelObject>& find_kernel_object(const Process& process, int descriptor) {
  static const std::shared_ptr<KernelObject> kNoObject;
  const std::size_t index = descriptor - kFirstDescriptor;
  return index < process.descriptors.size() ? process.descriptors[index] : kNoObject;
}

int poll_descriptors(std::span<pollfd> requests, Duration timeout) {
  int ready_count = 0;
  const auto collect_events = [&] {
    for (pollfd& request : requests) {
      request.revents = 0;
      if (request.fd < 0) continue;
      KernelObject& object = *get_kernel_object<KernelObject>(request.fd);
      request.revents = object.get_events() & (request.events | POLLHUP | POLLERR);
      ready_count += request.revents != 0 ? 1 : 0;
      if (timeout > 0s) object.waiters.add_current_thread();
    }
    return ready_count != 0;
  };
  while (!get_scheduler().wait_until(collect_events, timeout) &&
         get_scheduler().get_current_process().ignores_timeout(timeout)) {
  }
  return ready_count;
}

int fail_with_errno(int system_errno) {
  errno = system_errno;
  return -1;
}

SIMULATED_FUNCTION(int, close)(int descriptor) {
  const auto object = get_kernel_object<KernelObject>(descriptor);
  get_scheduler().get_current_process().descriptors[descriptor - kFirstDescriptor].reset();
  return 0;
}

SIMULATED_FUNCTION(int, fcntl)(int descriptor, int command, ...) {
  if (command == F_SETFL) return 0;
  SIMULATION_REQUIRE(command == F_DUPFD_CLOEXEC, "fcntl command {} is not simulated", command);
  return add_descriptor(get_kernel_object<KernelObject>(descriptor)).release();
}

SIMULATED_FUNCTION(int, poll)(pollfd* requests, nfds_t request_count, int timeout_ms) {
  REACH_CALLER_PREEMPTION_POINT();
  return poll_descriptors({requests, request_count},
                          timeout_ms < 0 ? Duration::max() : timeout_ms * 1ms);
}

}  // namespace pagepool::simulation
