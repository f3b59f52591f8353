#include "library/attach_exchange.h"

#include <poll.h>

#include <algorithm>
#include <cerrno>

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
    if (reply.code == ErrorCode::kUnsupportedVersion && !needs_wake_pipe &&
        !message.descriptors.empty())
      return AttachGrant{reply, std::move(message.descriptors)};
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

Result<AttachConnection> request_attach(const std::string& socket_path, Duration timeout,
                                        const CallLimit& limit) {
  const TimePoint deadline = get_time() + std::max(timeout, kReplyTimeout);
  timeout = std::max(std::min(deadline, limit.get_deadline()) - get_time(),
                     Duration(std::chrono::milliseconds(1)));
  // Afterwards, the received duplicate of a closed descriptor could have taken its number.
  DescriptorGuard::verify_all_descriptors();
  PAGEPOOL_ASSIGN(FileDescriptor socket, connect_to_address({.path = socket_path}, timeout));
  PAGEPOOL_TRY(socket.enable_guard());
  auto grant = exchange_attach_messages(socket.get(), /*needs_wake_pipe=*/false, deadline, limit);
  if (!grant) return make_attach_failure(socket_path, grant.error());
  for (FileDescriptor& descriptor : grant->descriptors) PAGEPOOL_TRY(descriptor.enable_guard());
  return AttachConnection{std::move(socket), std::move(*grant)};
}

Failure make_attach_failure(const std::string& socket_path, const Error& error) {
  // The segments of a server that stopped after its reply no longer exist.
  const bool has_stopped = error.system_errno == EIDRM;
  return make_error(has_stopped ? ErrorCode::kUnavailable : error.code, "cannot attach to {}: {}",
                    socket_path, error.message);
}

}  // namespace pagepool::library
