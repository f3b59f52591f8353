#include "client/client.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "protocol/encoder.h"

namespace pagepool {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kMaxArrayDepth = 8;
constexpr std::size_t kMaxReplyBytes = 128 * kMiB;

}  // namespace

Client::Client(FileDescriptor socket, const ClientOptions& options)
    : socket_(std::move(socket)),
      address_text_(format_socket_address(options.address)),
      default_timeout_(options.timeout) {}

Result<Client> Client::connect(const ClientOptions& options) {
  const TimePoint deadline = Clock::now() + options.timeout;
  PAGEPOOL_ASSIGN(FileDescriptor socket, connect_to_address(options.address, options.timeout));
  Client client(std::move(socket), options);
  if (options.password.empty()) return client;
  PAGEPOOL_ASSIGN(const Reply reply,
                  client.send_command({"AUTH", options.password}, deadline - Clock::now()));
  if (reply.type == ReplyType::kError) {
    return make_error(ErrorCode::kPermissionDenied, "cannot authenticate with {}: {}",
                      client.address_text_, reply.text);
  }
  return client;
}

Result<Reply> Client::send_command(const std::vector<std::string>& arguments,
                                   std::optional<Duration> timeout) {
  const Duration effective_timeout = timeout.value_or(default_timeout_);
  Result<Reply> reply = exchange_command(arguments, Clock::now() + effective_timeout);
  if (reply) return reply;
  socket_.reset();  // A late reply must not be taken for that of the next command.
  Error& error = reply.error();
  if (error.code == ErrorCode::kTimeout) {
    error.message = fmt::format("timeout={} expired", format_duration(effective_timeout));
  } else if (error.code != ErrorCode::kProtocol) {
    error.code = ErrorCode::kUnavailable;
  }
  error.message =
      fmt::format("no reply to {} from {}: {}", arguments.front(), address_text_, error.message);
  return reply;
}

Result<Reply> Client::run_command(const std::vector<std::string>& arguments,
                                  std::optional<Duration> timeout) {
  Result<Reply> reply = send_command(arguments, timeout);
  if (reply && reply->type == ReplyType::kError) return convert_error_reply(reply->text);
  return reply;
}

Result<Reply> Client::exchange_command(const std::vector<std::string>& arguments,
                                       TimePoint deadline) {
  if (!socket_.is_valid()) return make_error(ErrorCode::kUnavailable, "the connection is closed");
  std::string request;
  append_request(request, std::vector<std::string_view>(arguments.begin(), arguments.end()));
  for (std::string_view unsent = request; !unsent.empty();) {
    PAGEPOOL_TRY(wait_for_descriptor(socket_.get(), POLLOUT, deadline));
    const ssize_t sent_bytes = ::send(socket_.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (sent_bytes < 0 && errno != EAGAIN) return make_system_error(errno, "send");
    if (sent_bytes > 0) unsent.remove_prefix(static_cast<std::size_t>(sent_bytes));
  }
  input_.erase(0, std::exchange(input_offset_, 0));
  return receive_reply(deadline, /*depth=*/0);
}

Status Client::receive_bytes(TimePoint deadline) {
  PAGEPOOL_TRY(wait_for_descriptor(socket_.get(), POLLIN, deadline));
  std::array<char, 64 * kKiB> buffer;
  const ssize_t size_bytes = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size_bytes == 0)
    return make_error(ErrorCode::kUnavailable, "the server closed the connection");
  if (size_bytes < 0 && errno != EAGAIN) return make_system_error(errno, "recv");
  if (size_bytes > 0) input_.append(buffer.data(), static_cast<std::size_t>(size_bytes));
  return {};
}

Result<Reply> Client::receive_reply(TimePoint deadline, int depth) {
  ParsedReply parsed;
  while (!(parsed = parse_reply(std::string_view(input_).substr(input_offset_))).is_complete()) {
    if (parsed.status != ParseStatus::kIncomplete) {
      return make_error(ErrorCode::kProtocol, "{}", parsed.error);
    }
    if (input_offset_ + parsed.size_bytes > kMaxReplyBytes) {
      return make_error(ErrorCode::kProtocol, "the reply exceeds {}", format_size(kMaxReplyBytes));
    }
    PAGEPOOL_TRY(receive_bytes(deadline));
  }
  input_offset_ += parsed.size_bytes;
  Reply reply{.type = parsed.type, .text = std::string(parsed.text), .integer = parsed.integer};
  if (reply.type != ReplyType::kArray) return reply;
  if (depth == kMaxArrayDepth) {
    return make_error(ErrorCode::kProtocol, "arrays are nested more than {} deep", kMaxArrayDepth);
  }
  for (std::int64_t index = 0; index < reply.integer; ++index) {
    PAGEPOOL_ASSIGN(reply.elements.emplace_back(), receive_reply(deadline, depth + 1));
  }
  return reply;
}

Failure convert_error_reply(const std::string& text) {
  const std::string word = text.substr(0, text.find(' '));
  ErrorCode code = ErrorCode::kInvalidArgument;
  if (word == "BUSY" || word == "REFUSED" || word == "ROLLEDBACK") {
    code = ErrorCode::kBusy;
  } else if (word == "NOAUTH" || word == "NOPERM" || word == "WRONGPASS") {
    code = ErrorCode::kPermissionDenied;
  } else if (word == "CONFLICT") {
    code = ErrorCode::kConflict;
  }
  return Failure(Error{code, text});
}

}  // namespace pagepool
