#include "access/write_fence.h"

#include "registry/channels.h"
#include "registry/slots.h"

namespace pagepool {

WriteFence::WriteFence(const SharedState& shared, const Waker& waker) {
  const std::uint32_t channel_count = shared.header->used_channel_count.load();
  for (ChannelIndex index = 0; index < channel_count; ++index) {
    const Channel& channel = shared.channels[index];
    const std::uint64_t submitted_count = channel.submitted_count.load();
    if (channel.completed_count.load() >= submitted_count) continue;
    pending_queues_.push_back({&channel.completed_count, submitted_count});
    // The submitter may have been killed or stopped before its own notification.
    notify_service(shared, waker, ServiceId::kWalWriter, index);
  }
}

void WriteFence::add_volume_operations(const SharedState& shared, const Waker& waker) {
  const std::uint32_t channel_count = shared.header->used_channel_count.load();
  for (ChannelIndex index = 0; index < channel_count; ++index) {
    const Mailbox& mailbox = shared.channels[index].mailbox;
    // Loaded later, this could count a following request, such as a resize that takes minutes.
    const std::uint64_t submitted_count = mailbox.submitted_count.load();
    if (!has_control_request(mailbox, ServiceId::kCheckpointer)) continue;
    pending_queues_.push_back({&mailbox.completed_count, submitted_count});
    notify_service(shared, waker, ServiceId::kCheckpointer, index);
  }
}

bool WriteFence::is_complete() {
  std::erase_if(pending_queues_, [](const PendingQueue& pending) {
    return pending.completed_count->load() >= pending.submitted_count;
  });
  return pending_queues_.empty();
}

bool may_have_orphaned_writes(const SharedState& shared) {
  for (const ProcessSlot& slot : shared.get_used_slots()) {
    if (slot.role.load() != Role::kAttached) continue;
    if (slot.state.load() == SlotState::kLeft || has_owner_ended(slot)) return true;
  }
  return false;
}

Lsn request_checkpoint(const SharedState& shared, const Waker& waker) {
  const Lsn lsn = shared.header->log.published_lsn.load();
  shared.header->log.requested_checkpoint_lsn.store_maximum(lsn);
  waker.wake_service(ServiceId::kCheckpointer);
  return lsn;
}

}  // namespace pagepool
