#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "platform/file_descriptor.h"
#include "platform/socket.h"
#include "protocol/reply_parser.h"

namespace pagepool {

inline constexpr std::uint16_t kDefaultPort = 7480;

struct ClientOptions {
  SocketAddress address{.host = "127.0.0.1", .port = kDefaultPort};
  std::string password;                         // Sent with AUTH unless it is empty.
  Duration timeout = std::chrono::seconds(10);  // For connecting, and for each command.
};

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

  // Transfers the authenticated, non-blocking socket to the caller's event loop.
  [[nodiscard]] FileDescriptor release_socket() && { return std::move(socket_); }

 private:
  using TimePoint = std::chrono::steady_clock::time_point;

  Client(FileDescriptor socket, const ClientOptions& options);
  Result<Reply> exchange_command(const std::vector<std::string>& arguments, TimePoint deadline);
  Status receive_bytes(TimePoint deadline);
  Result<Reply> receive_reply(TimePoint deadline, int depth);

  FileDescriptor socket_;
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
