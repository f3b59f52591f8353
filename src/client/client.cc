#include "client/client.h"

#include <netdb.h>
#include <sys/socket.h>

#include <array>

#include "protocol/encoder.h"

namespace pagepool {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kMaxArrayDepth = 8;
constexpr std::size_t kMaxReplyBytes = 128 * kMiB;

// A name can resolve differently each time, so the address of the connection decides.
Status check_connected_transport(ClientOptions options, const FileDescriptor& socket) {
  if (options.password.empty() || options.address.is_unix()) return {};
  sockaddr_storage storage{};
  auto* peer = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size_bytes = sizeof(storage);
  std::array<char, NI_MAXHOST> host{};
  if (::getpeername(socket.get(), peer, &size_bytes) != 0 ||
      ::getnameinfo(peer, size_bytes, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) != 0) {
    return make_error(ErrorCode::kUnavailable, "{} reset the connection",
                      format_socket_address(options.address));
  }
  options.address.host = host.data();
  return check_password_transport(options);
}

}  // namespace

Status check_password_transport(const ClientOptions& options) {
  if (options.password.empty() || options.tls_context || options.allows_plaintext_password ||
      is_loopback_address(options.address).value_or(true)) {
    return {};
  }
  return make_error(
      ErrorCode::kPermissionDenied,
      "the password was not sent, because the connection to {} is not encrypted; use "
      "TLS (--tls-ca-file) or a tunnel, or pass --allow-plaintext-password on a trusted network",
      format_socket_address(options.address));
}

Client::Client(Stream stream, const ClientOptions& options)
    : stream_(std::move(stream)),
      address_text_(format_socket_address(options.address)),
      default_timeout_(options.timeout) {}

Result<Client> Client::connect(const ClientOptions& options) {
  const Clock::time_point deadline = Clock::now() + options.timeout;
  PAGEPOOL_TRY(check_password_transport(options));
  PAGEPOOL_ASSIGN(FileDescriptor socket, connect_to_address(options.address, options.timeout));
  PAGEPOOL_TRY(check_connected_transport(options, socket));
  Client client(Stream(std::move(socket)), options);
  if (options.tls_context && !options.address.is_unix()) {
    const Status handshake =
        client.stream_.start_tls(options.tls_context, options.address.host, deadline);
    if (!handshake) {
      return make_error(handshake.error().code, "the TLS handshake with {} failed: {}",
                        client.address_text_, handshake.error().message);
    }
  }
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
  PAGEPOOL_TRY(start_command(arguments));
  return finish_command(timeout);
}

Result<Reply> Client::run_command(const std::vector<std::string>& arguments,
                                  std::optional<Duration> timeout) {
  Result<Reply> reply = send_command(arguments, timeout);
  if (reply && reply->type == ReplyType::kError) return convert_error_reply(reply->text);
  return reply;
}

Status Client::start_command(const std::vector<std::string>& arguments) {
  command_name_ = arguments.front();
  input_.erase(0, std::exchange(input_offset_, 0));
  std::string request;
  append_request(request, std::vector<std::string_view>(arguments.begin(), arguments.end()));
  const Status sent = stream_.send_bytes(request, Clock::now() + default_timeout_);
  if (!sent) return fail_command(sent.error(), default_timeout_);
  return {};
}

Result<bool> Client::wait_for_reply(Duration timeout) {
  if (!input_.empty()) return true;
  const Status received = receive_bytes(Clock::now() + timeout);
  if (received || received.error().code == ErrorCode::kTimeout) return received.has_value();
  return fail_command(received.error(), timeout);
}

Result<Reply> Client::finish_command(std::optional<Duration> timeout) {
  const Duration effective_timeout = timeout.value_or(default_timeout_);
  Result<Reply> reply = receive_reply(Clock::now() + effective_timeout, /*depth=*/0);
  if (!reply) return fail_command(reply.error(), effective_timeout);
  return reply;
}

Failure Client::fail_command(const Error& cause, Duration timeout) {
  stream_ = Stream(FileDescriptor());
  const std::string context = fmt::format("no reply to {} from {}", command_name_, address_text_);
  if (cause.code == ErrorCode::kTimeout) {
    return make_error(cause.code, "{}: timeout={} expired", context, format_duration(timeout));
  }
  return make_error(cause.code == ErrorCode::kProtocol ? cause.code : ErrorCode::kUnavailable,
                    "{}: {}", context, cause.message);
}

Status Client::receive_bytes(Clock::time_point deadline) {
  std::array<char, 64 * kKiB> buffer;
  PAGEPOOL_ASSIGN(const std::size_t size_bytes, stream_.receive_bytes(buffer, deadline));
  input_.append(buffer.data(), size_bytes);
  return {};
}

Result<Reply> Client::receive_reply(Clock::time_point deadline, int depth) {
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
  } else if (word == "NOAUTH" || word == "NOPERM" || word == "WRONGPASS" || word == "DENIED") {
    code = ErrorCode::kPermissionDenied;
  } else if (word == "CONFLICT") {
    code = ErrorCode::kConflict;
  }
  return Failure(Error{code, word == "NOAUTH" ? text + " Pass --password-file." : text});
}

}  // namespace pagepool
