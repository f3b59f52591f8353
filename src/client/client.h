#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "client/stream.h"
#include "platform/file_descriptor.h"
#include "platform/socket.h"
#include "protocol/reply_parser.h"

namespace pagepool {

inline constexpr std::uint16_t kDefaultPort = 7480;

struct ClientOptions {
  SocketAddress address{.host = "127.0.0.1", .port = kDefaultPort};
  std::string password;                         // Sent with AUTH unless it is empty.
  Duration timeout = std::chrono::seconds(10);  // For connecting, and for each command.
  TlsContext tls_context;                       // If set, a TCP connection uses TLS.
  bool allows_plaintext_password = false;
};

// Fails with kPermissionDenied if the password would go unencrypted to an address other than
// loopback, unless the options allow that. A host that cannot be resolved passes.
Status check_password_transport(const ClientOptions& options);

struct Reply {
  ReplyType type = ReplyType::kNull;
  std::string text;
  std::int64_t integer = 0;
  std::vector<Reply> elements;
};

// A blocking RESP2 connection with one command in flight. Not thread-safe.
class Client {
 public:
  // Connects and authenticates. A wrong password fails with kPermissionDenied.
  static Result<Client> connect(const ClientOptions& options);

  // Returns the server's reply, which may have ReplyType::kError. A failure (kTimeout, kUnavailable
  // or kProtocol) closes the connection, and the command may or may not have taken effect.
  Result<Reply> send_command(const std::vector<std::string>& arguments,
                             std::optional<Duration> timeout = std::nullopt);

  // Like send_command(), but an error reply is a failure too; see convert_error_reply().
  Result<Reply> run_command(const std::vector<std::string>& arguments,
                            std::optional<Duration> timeout = std::nullopt);

  // send_command() in steps, for a caller that has other work to do while a command runs.
  // wait_for_reply() returns false if no byte of the reply arrives within `timeout`.
  Status start_command(const std::vector<std::string>& arguments);
  Result<bool> wait_for_reply(Duration timeout);
  Result<Reply> finish_command(std::optional<Duration> timeout = std::nullopt);

  // Transfers the authenticated, non-blocking socket to the caller's event loop. Not with TLS.
  [[nodiscard]] FileDescriptor release_socket() && { return std::move(stream_).release_socket(); }
  [[nodiscard]] Stream release_stream() && { return std::move(stream_); }

 private:
  Client(Stream stream, const ClientOptions& options);
  Status receive_bytes(Stream::TimePoint deadline);
  Result<Reply> receive_reply(Stream::TimePoint deadline, int depth);
  // Closes the connection, so that a late reply is never taken for that of the next command.
  Failure fail_command(const Error& cause, Duration timeout);

  Stream stream_;
  std::string command_name_;
  std::string address_text_;
  Duration default_timeout_;
  std::string input_;
  std::size_t input_offset_ = 0;
};

// Returns an error with the text of an error reply. Its first word selects the code: kBusy for
// BUSY, REFUSED and ROLLEDBACK, kPermissionDenied for NOAUTH, NOPERM and WRONGPASS, kConflict for
// CONFLICT, and kInvalidArgument for the rest.
[[nodiscard]] Failure convert_error_reply(const std::string& text);

}  // namespace pagepool
