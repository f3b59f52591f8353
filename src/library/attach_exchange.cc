#include "library/attach_exchange.h"

#include <poll.h>

#include "platform/socket.h"

namespace pagepool::library {

Result<AttachGrant> exchange_attach_messages(int socket, bool needs_wake_pipe, TimePoint deadline,
                                             const CallLimit& limit) {
  const AttachRequest request{.needs_wake_pipe = needs_wake_pipe ? 1U : 0U};
  PAGEPOOL_TRY(send_descriptors(socket, std::as_bytes(std::span(&request, 1)), {}));
  while (true) {
    const TimePoint end_time = std::min(deadline, limit.get_deadline());
    const Status status = wait_for_descriptor(
        socket, POLLIN, std::min(end_time, get_time() + kLivenessCheckInterval));
    if (status) break;
    if (status.error().code != ErrorCode::kTimeout || get_time() >= end_time)
      return Failure(status.error());
  }
  AttachReply reply;
  PAGEPOOL_ASSIGN(ReceivedMessage message,
                  receive_descriptors(socket, std::as_writable_bytes(std::span(&reply, 1))));
  if (message.size_bytes == 0) {
    return make_error(ErrorCode::kUnavailable, "the server closed the connection");
  }
  if (message.size_bytes == sizeof(reply) && reply.code != ErrorCode::kOk) {
    return make_error(std::min(reply.code, ErrorCode::kProtocol), "{}",
                      reply.error_text.get_text());
  }
  if (message.size_bytes != sizeof(reply) ||
      message.descriptors.size() < kWakePipeDescriptorIndex + request.needs_wake_pipe) {
    return make_error(ErrorCode::kProtocol,
                      "a reply of {} bytes with {} descriptors is not from a pagepool server",
                      message.size_bytes, message.descriptors.size());
  }
  return AttachGrant{reply, std::move(message.descriptors)};
}

}  // namespace pagepool::library
