#include "client/stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <system_error>

#include "base/check.h"
#include "platform/socket.h"

namespace pagepool {

std::string describe_tls_error() {
  const unsigned long code = ERR_get_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "the server closed the connection";
}

Result<TlsContext> load_tls_context(const std::string& ca_file) {
  TlsContext context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) != 1 ||
      SSL_CTX_load_verify_file(context.get(), ca_file.c_str()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load PEM certificates from {}: {}",
                      ca_file, describe_tls_error());
  }
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  return context;
}

Result<TlsContext> load_member_tls_context(const std::string& ca_file) {
  PAGEPOOL_ASSIGN(TlsContext context, load_tls_context(ca_file));
  if (SSL_CTX_set_alpn_protos(context.get(),
                              reinterpret_cast<const unsigned char*>(kMemberProtocolList.data()),
                              kMemberProtocolList.size()) != 0) {
    return make_error(ErrorCode::kIo, "cannot set the ALPN list: {}", describe_tls_error());
  }
  return context;
}

Result<short> Stream::get_required_tls_events(int return_code) const {
  const int error = SSL_get_error(session_.get(), return_code);
  if (error == SSL_ERROR_WANT_READ) return POLLIN;
  if (error == SSL_ERROR_WANT_WRITE) return POLLOUT;
  if (const long result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
    return make_error(ErrorCode::kPermissionDenied, "the server's certificate is not trusted: {}",
                      X509_verify_cert_error_string(result));
  }
  return make_error(ErrorCode::kUnavailable, "{}", describe_tls_error());
}

template <typename Operation>
Result<std::size_t> Stream::complete_operation(short events, TimePoint deadline,
                                               Operation operation) {
  while (true) {
    if (session_) ERR_clear_error();
    const ssize_t count = operation();
    if (count > 0) return static_cast<std::size_t>(count);
    if (session_) {
      PAGEPOOL_ASSIGN(events, get_required_tls_events(static_cast<int>(count)));
    } else if (count == 0) {
      return make_error(ErrorCode::kUnavailable, "the server closed the connection");
    } else if (errno != EAGAIN) {
      return make_system_error(errno, "the connection failed");
    }
    if (deadline == kNoWait) return 0;
    PAGEPOOL_TRY(wait_for_descriptor(socket_.get(), events, deadline));
  }
}

Status Stream::start_tls(const TlsContext& context, const std::string& host, TimePoint deadline) {
  session_ = {SSL_new(context.get()), SSL_free};
  SSL* session = session_.get();
  if (session == nullptr || SSL_set_fd(session, socket_.get()) != 1 ||
      SSL_set1_host(session, host.c_str()) != 1) {
    return make_error(ErrorCode::kIo, "cannot create a TLS session: {}", describe_tls_error());
  }
  PAGEPOOL_TRY(complete_operation(POLLOUT, deadline, [session] { return SSL_connect(session); }));
  return {};
}

Result<std::size_t> Stream::send_prefix(std::string_view bytes, TimePoint deadline) {
  return complete_operation(POLLOUT, deadline, [&]() -> ssize_t {
    const std::string_view chunk = bytes.substr(0, kMiB);
    return session_ ? SSL_write(session_.get(), chunk.data(), static_cast<int>(chunk.size()))
                    : ::send(socket_.get(), chunk.data(), chunk.size(), MSG_NOSIGNAL);
  });
}

Result<std::size_t> Stream::try_send(std::span<const std::byte> bytes) {
  return send_prefix({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, kNoWait);
}

Result<std::size_t> Stream::try_receive(std::span<std::byte> buffer) {
  return receive_bytes({reinterpret_cast<char*>(buffer.data()), buffer.size()}, kNoWait);
}

Status Stream::send_bytes(std::string_view bytes, TimePoint deadline) {
  while (!bytes.empty()) {
    PAGEPOOL_ASSIGN(const std::size_t sent_bytes, send_prefix(bytes, deadline));
    bytes.remove_prefix(sent_bytes);
  }
  return {};
}

Result<std::size_t> Stream::receive_bytes(std::span<char> buffer, TimePoint deadline) {
  return complete_operation(POLLIN, deadline, [&]() -> ssize_t {
    return session_ ? SSL_read(session_.get(), buffer.data(), static_cast<int>(buffer.size()))
                    : ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  });
}

FileDescriptor Stream::release_socket() && {
  PAGEPOOL_CHECK(!session_, "the socket of a TLS stream is unusable without its session");
  return std::move(socket_);
}

}  // namespace pagepool
