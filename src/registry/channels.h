#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

#include "layout/shared_state.h"
#include "registry/waker.h"

namespace pagepool {

// Tells `service` that the channel has a new request.
void notify_service(const SharedState& shared, const Waker& waker, ServiceId service,
                    ChannelIndex channel_index);

// Repeats the notifications for the channel's incomplete requests, which a killed submitter may
// not have sent. Returns false if there are none, so that the channel can be reused.
bool notify_pending_requests(const SharedState& shared, const Waker& waker,
                             ChannelIndex channel_index);

// Whether a request of the channel has completed with kOutcomeUnknown and can still take effect:
// the next start or primary may find its abandoned batch. Call it after loading the counts.
[[nodiscard]] bool has_undecided_request(const SharedState& shared, const Channel& channel);
// False if that is false for every channel.
[[nodiscard]] bool may_have_undecided_requests(const SharedState& shared);

// The error of a client's fence that covers such a request.
[[nodiscard]] Failure make_undecided_request_error();

// Returns the last lock epoch that a connection may use if its client can fence it from now on, or
// kOutdatedFenceEpoch if another member may be the primary already.
[[nodiscard]] std::uint64_t load_fence_epoch(const SharedState& shared);

// A service's source of channels that may have a new request.
class ReadyChannels {
 public:
  ReadyChannels(const SharedState& shared, ServiceId service)
      : shared_(shared), service_(service) {}

  // Returns the channels notified since the last call. The first call returns every channel,
  // because a predecessor may have consumed notifications. Valid until the next call.
  std::span<const ChannelIndex> take_channels();

 private:
  const SharedState& shared_;
  ServiceId service_;
  bool is_first_call_ = true;
  std::vector<ChannelIndex> channel_indexes_;
};

[[nodiscard]] inline bool is_control_request_pending(const Mailbox& mailbox) {
  const std::uint64_t submitted_count = mailbox.submitted_count.load();
  return mailbox.completed_count.load() < submitted_count;
}

// Whether the mailbox holds an unanswered request for `service`. Its position is completed_count.
[[nodiscard]] bool has_control_request(const Mailbox& mailbox, ServiceId service);

// Submits `request`, when none is pending. The channel's owner is woken once Mailbox::reply is set.
template <typename Request>
void submit_control_request(const SharedState& shared, const Waker& waker,
                            ChannelIndex channel_index, ServiceId service, std::uint64_t tag,
                            const Request& request) {
  Mailbox& mailbox = shared.channels[channel_index].mailbox;
  static_assert(std::is_trivially_copyable_v<Request> &&
                sizeof(request) <= sizeof(mailbox.request));
  const std::uint64_t position = mailbox.submitted_count.load();
  std::memcpy(mailbox.request.data(), &request, sizeof(request));
  mailbox.tags[position % 2] = tag;
  mailbox.service.store(service);
  mailbox.submitted_count.store(position + 1);
  notify_service(shared, waker, service, channel_index);
}

template <typename Request>
[[nodiscard]] Request read_control_request(const Mailbox& mailbox) {
  Request request;
  std::memcpy(static_cast<void*>(&request), mailbox.request.data(), sizeof(request));
  return request;
}

// Answers the request at `position`, unless it has been answered, and wakes the channel's owner.
void complete_control_request(const SharedState& shared, Waker& waker, ChannelIndex channel_index,
                              std::uint64_t position, const ControlReply& reply);

}  // namespace pagepool
