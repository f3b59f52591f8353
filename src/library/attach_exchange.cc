#include "library/attach_exchange.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "platform/socket.h"

namespace pagepool::library {

namespace {

// Repeats wait_until(time) while that times out, so that an interrupt of `limit` ends the wait.
template <typename Function>
auto wait_interruptibly(TimePoint deadline, const CallLimit& limit, Function wait_until) {
  while (true) {
    const TimePoint end_time = std::min(deadline, limit.get_deadline());
    auto result = wait_until(std::min(end_time, get_time() + kLivenessCheckInterval));
    if (result || result.error().code != ErrorCode::kTimeout || get_time() >= end_time)
      return result;
  }
}

}  // namespace

Status send_attach_request(int socket, const AttachRequest& request) {
  return send_descriptors(socket, std::as_bytes(std::span(&request, 1)), {});
}

Result<AttachGrant> receive_attach_reply(int socket, bool needs_wake_pipe, TimePoint deadline,
                                         const CallLimit& limit) {
  PAGEPOOL_TRY(wait_interruptibly(
      deadline, limit, [=](TimePoint time) { return wait_for_descriptor(socket, POLLIN, time); }));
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
      message.descriptors.size() < (needs_wake_pipe ? 1 : kAttachDescriptorCount)) {
    return make_error(ErrorCode::kProtocol,
                      "a reply of {} bytes with {} descriptors is not from a pagepool server",
                      message.size_bytes, message.descriptors.size());
  }
  return AttachGrant{reply, std::move(message.descriptors)};
}

bool is_server_starting(const std::string& socket_path) {
  struct stat status {};
  return ::stat(socket_path.c_str(), &status) == 0 && S_ISSOCK(status.st_mode) &&
         (status.st_mode & S_ISVTX) != 0;
}

Result<AttachConnection> request_attach(const std::string& socket_path, Duration timeout,
                                        const CallLimit& limit, bool needs_lock_table) {
  const TimePoint deadline = get_time() + timeout;
  const auto connect_until = [&](TimePoint time) {
    return connect_to_address({.path = socket_path},
                              std::max<Duration>(time - get_time(), std::chrono::milliseconds(1)));
  };
  // Afterwards, the received duplicate of a closed descriptor could have taken its number.
  DescriptorGuard::verify_all_descriptors();
  PAGEPOOL_ASSIGN(FileDescriptor socket, wait_interruptibly(deadline, limit, connect_until));
  PAGEPOOL_TRY(socket.enable_guard());
  const BootTime request_time = get_boot_time();
  const AttachRequest request{.needs_lock_table = static_cast<std::uint16_t>(needs_lock_table)};
  if (const Status status = send_attach_request(socket.get(), request); !status)
    return make_attach_failure(socket_path, status.error());
  auto grant = receive_attach_reply(socket.get(), /*needs_wake_pipe=*/false, deadline, limit);
  if (!grant) return make_attach_failure(socket_path, grant.error());
  if (grant->reply.code == ErrorCode::kOk) {
    if (grant->descriptors.size() > kAttachDescriptorCount) {
      ::fcntl(grant->descriptors.back().get(), F_SETOWN, ::getpid());  // The kill pipe.
      grant->descriptors.pop_back();
    }
    for (FileDescriptor& descriptor : grant->descriptors) PAGEPOOL_TRY(descriptor.enable_guard());
  }
  return AttachConnection{std::move(socket), std::move(*grant), request_time};
}

Failure make_attach_failure(const std::string& socket_path, const Error& error) {
  // The segments of a server that stopped after its reply no longer exist.
  const bool has_stopped = error.system_errno == EIDRM;
  return make_error(has_stopped ? ErrorCode::kUnavailable : error.code, "cannot attach to {}: {}",
                    socket_path, error.message);
}

}  // namespace pagepool::library
