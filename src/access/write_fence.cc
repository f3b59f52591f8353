#include "access/write_fence.h"

#include "registry/channels.h"
#include "registry/slots.h"

namespace pagepool {
namespace {

bool may_have_orphaned_requests(const SharedState& shared, const ProcessSlot& slot) {
  if (slot.role.load() != Role::kAttached) return false;
  if (slot.state.load() == SlotState::kLeft || has_owner_ended(slot)) return true;
  if (slot.liveness.get_holder_thread_id() == slot.pid.load()) return false;
  const Channel& channel = shared.channels[slot.channel_index.load()];
  const bool has_requests = channel.completed_count.load() != channel.submitted_count.load() ||
                            is_control_request_pending(channel.mailbox) ||
                            has_undecided_request(shared, channel);
  // The supervisor may have released a stale lock since the first check.
  return has_requests && (has_stale_liveness_lock(slot) || has_owner_ended(slot));
}

}  // namespace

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
  return std::ranges::any_of(shared.get_used_slots(), [&](const ProcessSlot& slot) {
    return may_have_orphaned_requests(shared, slot);
  });
}

Status check_requests_are_decided(const SharedState& shared) {
  if (!may_have_undecided_requests(shared)) return {};
  for (const Channel& channel : shared.channels.first(shared.header->used_channel_count.load())) {
    if (has_undecided_request(shared, channel)) return make_undecided_request_error();
  }
  return {};
}

Lsn request_checkpoint(const SharedState& shared, const Waker& waker) {
  const Lsn lsn = shared.header->log.published_lsn.load();
  shared.header->log.requested_checkpoint_lsn.store_maximum(lsn);
  waker.wake_service(ServiceId::kCheckpointer);
  return lsn;
}

}  // namespace pagepool
