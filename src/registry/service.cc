#include "registry/service.h"

#include <algorithm>

#include "platform/wait.h"

namespace pagepool {

void run_service(Service& service, ServiceId service_id, Participant& participant,
                 const Waker& waker) {
  const SharedState& shared = participant.get_shared_state();
  const int wake_descriptor = waker.get_service_descriptor(service_id);
  std::vector<int> descriptors;
  while (shared.header->supervisor_liveness.is_held()) {
    WaitTicket ticket(shared.get_waiter(service_id));
    participant.begin_step();
    const Duration timeout = shared.header->is_format_upgrade_pending.load()
                                 ? kMaxServiceSleep
                                 : std::min(service.run_step(), kMaxServiceSleep);
    participant.end_step();
    if (timeout <= Duration::zero()) continue;

    descriptors.assign(1, wake_descriptor);
    service.append_io_descriptors(descriptors);
    const bool was_signaled =
        ticket.arm_descriptor() && (wait_until_readable(descriptors, timeout) & 1) != 0;
    ticket.disarm_descriptor();
    if (was_signaled) drain_wake_descriptor(wake_descriptor);
  }
}

}  // namespace pagepool
