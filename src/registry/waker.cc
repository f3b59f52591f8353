#include "registry/waker.h"

#include "base/log.h"
#include "platform/wait.h"

namespace pagepool {

void Waker::wake_service(ServiceId service) const {
  Waiter& waiter = shared_.get_waiter(service);
  waiter.wake_count.fetch_add(1);
  if (waiter.mode.load() != WaitMode::kAwake) {
    signal_wake_descriptor(get_service_descriptor(service));
  }
}

void Waker::wake_slot(SlotIndex slot_index) {
  ProcessSlot& slot = shared_.slots[slot_index];
  switch (slot.role.load()) {
    case Role::kWalWriter:
      return wake_service(ServiceId::kWalWriter);
    case Role::kCheckpointer:
      return wake_service(ServiceId::kCheckpointer);
    case Role::kCoordinator:
      return wake_service(ServiceId::kCoordinator);
    case Role::kReplicator:
      return wake_service(ServiceId::kReplicator);
    case Role::kWorker:
    case Role::kAttached:
      break;
  }
  slot.waiter.wake_count.fetch_add(1);
  const WaitMode mode = slot.waiter.mode.load();
  if (mode == WaitMode::kFutex) wake_futex(slot.waiter.wake_count);
  if (mode != WaitMode::kDescriptor) return;
  if (const auto pipe = get_wake_pipe(slot_index)) signal_wake_descriptor(pipe->get());
}

std::shared_ptr<const FileDescriptor> Waker::get_wake_pipe(SlotIndex slot_index) {
  const ProcessSlot& slot = shared_.slots[slot_index];
  const std::uint32_t incarnation = slot.incarnation.load();
  const std::lock_guard lock(pipes_mutex_);
  if (slot_index >= pipes_.size()) pipes_.resize(slot_index + 1);
  CachedPipe& cached_pipe = pipes_[slot_index];
  if (cached_pipe.incarnation == incarnation) return cached_pipe.descriptor;
  const int supervisor_descriptor = slot.wake_pipe_descriptor.load();
  if (supervisor_descriptor < 0) return nullptr;
  auto pipe = open_wake_pipe(shared_.get_config().supervisor_pid, supervisor_descriptor);
  // If the slot was freed meanwhile, the number may refer to something else.
  if (slot.incarnation.load() != incarnation) return nullptr;
  if (!pipe) {
    log_warning("cannot wake slot {}: {}", slot_index, pipe.error().message);
    return nullptr;
  }
  cached_pipe = {incarnation, std::make_shared<const FileDescriptor>(std::move(*pipe))};
  return cached_pipe.descriptor;
}

bool WaitTicket::spin_for_wake() const {
  return spin_on_futex(waiter_.wake_count, wake_count_, std::chrono::microseconds(40));
}

void WaitTicket::wait_for_wake(Duration timeout) {
  waiter_.mode.store(WaitMode::kFutex);
  wait_on_futex(waiter_.wake_count, wake_count_, timeout);
  waiter_.mode.store_release(WaitMode::kAwake);
}

}  // namespace pagepool
