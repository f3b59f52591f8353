#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "layout/attach_protocol.h"
#include "library/call_limit.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace pagepool::library {

// A successful reply of the supervisor, with all descriptors that the request asked for; or one
// with kUnsupportedVersion and the descriptor of the server's library.
struct AttachGrant {
  AttachReply reply;
  std::vector<FileDescriptor> descriptors;
};

Status send_attach_request(int socket, const AttachRequest& request);

// Fails with kUnavailable if the server closes the socket, and with kTimeout at `deadline` or the
// end of `limit`.
Result<AttachGrant> receive_attach_reply(int socket, bool needs_wake_pipe, TimePoint deadline,
                                         const CallLimit& limit);

struct AttachConnection {
  FileDescriptor socket;
  AttachGrant grant;
  BootTime request_time;  // Before the request was sent.
};

// The least time that a listening supervisor gets for a reply, unless it is restarting.
inline constexpr Duration kReplyTimeout = std::chrono::seconds(5);

// Whether the socket already listens, but its server has not finished its recovery.
[[nodiscard]] bool is_server_starting(const std::string& socket_path);

// Fails with kUnavailable if the server is not running or stops meanwhile.
Result<AttachConnection> request_attach(const std::string& socket_path, Duration timeout,
                                        const CallLimit& limit, bool needs_lock_table = false);

[[nodiscard]] Failure make_attach_failure(const std::string& socket_path, const Error& error);

}  // namespace pagepool::library
