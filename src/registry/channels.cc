#include "registry/channels.h"

#include <bit>
#include <numeric>

#include "layout/connection.h"
#include "storage/lock_epoch.h"

namespace pagepool {

void notify_service(const SharedState& shared, const Waker& waker, ServiceId service,
                    ChannelIndex channel_index) {
  shared.ready_channels[static_cast<std::size_t>(service)][channel_index / 64].fetch_or(
      std::uint64_t{1} << channel_index % 64);
  waker.wake_service(service);
}

bool notify_pending_requests(const SharedState& shared, const Waker& waker,
                             ChannelIndex channel_index) {
  const Channel& channel = shared.channels[channel_index];
  const bool has_writes = channel.completed_count.load() != channel.submitted_count.load();
  if (has_writes) notify_service(shared, waker, ServiceId::kWalWriter, channel_index);
  const bool has_control = is_control_request_pending(channel.mailbox);
  if (has_control) notify_service(shared, waker, channel.mailbox.service.load(), channel_index);
  return has_writes || has_control;
}

bool may_have_undecided_requests(const SharedState& shared) {
  const StreamState& stream = shared.header->stream;
  // A later term decides the tail before it serves.
  return shared.header->log.write_errno.load() != 0 ||
         (shared.header->group.serving_term.load() != 0 &&
          shared.header->log.has_uncommitted_tail()) ||
         stream.has_abandoned_batches(stream.applied_mode.load());
}

bool has_undecided_request(const SharedState& shared, const Channel& channel) {
  const LogState& log = shared.header->log;
  return may_have_undecided_requests(shared) &&
         channel.abandoned_end_lsn.load() > log.published_lsn.load();
}

Failure make_undecided_request_error() {
  return make_error(
      ErrorCode::kIo,
      "the log cannot be written or committed, so a request with an unknown outcome can still take "
      "effect at the next start; repeat the fence once writes resume");
}

std::uint64_t load_fence_epoch(const SharedState& shared) {
  const ControlHeader& header = *shared.header;
  const std::uint64_t epoch = header.stream.load_lock_epoch();
  if (!shared.get_config().is_group_member ||
      header.stream.mode.load().source != LogSource::kStream) {
    return epoch;
  }
  // A primary that restarts has had the last term, so any other member's raises the epoch.
  if (get_boot_time() < header.group.resumption_deadline.load())
    return get_start_lock_epoch(shared.get_config().start_epoch);
  return kOutdatedFenceEpoch;
}

std::span<const ChannelIndex> ReadyChannels::take_channels() {
  const std::uint32_t channel_count = shared_.header->used_channel_count.load();
  if (std::exchange(is_first_call_, false)) {
    channel_indexes_.resize(channel_count);
    std::iota(channel_indexes_.begin(), channel_indexes_.end(), 0);
    return channel_indexes_;
  }
  channel_indexes_.clear();
  const auto bitmap = shared_.ready_channels[static_cast<std::size_t>(service_)];
  for (std::uint32_t word_index = 0; word_index * 64 < channel_count; ++word_index) {
    if (bitmap[word_index].load() == 0) continue;
    for (std::uint64_t bits = bitmap[word_index].exchange(0); bits != 0; bits &= bits - 1) {
      channel_indexes_.push_back(word_index * 64 + std::countr_zero(bits));
    }
  }
  return channel_indexes_;
}

bool has_control_request(const Mailbox& mailbox, ServiceId service) {
  // `service` belongs to the request only if that request is still unanswered afterwards.
  const std::uint64_t submitted_count = mailbox.submitted_count.load();
  return mailbox.service.load() == service && mailbox.completed_count.load() < submitted_count;
}

void complete_control_request(const SharedState& shared, Waker& waker, ChannelIndex channel_index,
                              std::uint64_t position, const ControlReply& reply) {
  Channel& channel = shared.channels[channel_index];
  if (channel.mailbox.completed_count.load() == position) {
    channel.mailbox.reply = reply;
    channel.mailbox.completed_count.store(position + 1);
  }
  waker.wake_slot(channel.owner_slot_index.load());
}

}  // namespace pagepool
