#include "server/tls/tls_proxy.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "platform/socket.h"
#include "platform/socket_transfer.h"
#include "server/peer_server.h"
#include "server/socket_pair.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxTlsConnectionCount = 256;
// For the members of a group, and for the handshakes that tell them from clients.
constexpr std::size_t kReservedTlsConnectionCount = 128;

// Bytes that were read from one side and not yet written to the other.
struct RelayBuffer {
  std::array<char, 16 * kKiB> storage;
  std::span<char> pending;
};

class TlsConnection final : public PeerConnection {
 public:
  // `client_count` counts the connections that have completed their handshake as clients.
  TlsConnection(FileDescriptor socket, SSL_CTX* context, int supervisor_socket,
                std::size_t& client_count)
      : socket_(std::move(socket)),
        session_(SSL_new(context), SSL_free),
        supervisor_socket_(supervisor_socket),
        client_count_(client_count),
        is_finished_(!session_ || SSL_set_fd(session_.get(), socket_.get()) != 1 ||
                     SSL_set_app_data(session_.get(), this) != 1) {}
  TlsConnection(const TlsConnection&) = delete;
  TlsConnection& operator=(const TlsConnection&) = delete;
  ~TlsConnection() override {
    if (is_counted_) --client_count_;
  }

  // OpenSSL's callback. It refuses an excess client before the cost of a handshake.
  static int check_client_hello(SSL* session, int* alert, void* /*argument*/) {
    auto& connection = *static_cast<TlsConnection*>(SSL_get_app_data(session));
    const unsigned char* bytes = nullptr;
    std::size_t size_bytes = 0;
    SSL_client_hello_get0_ext(session, TLSEXT_TYPE_application_layer_protocol_negotiation, &bytes,
                              &size_bytes);
    connection.is_member_ = std::string_view(reinterpret_cast<const char*>(bytes), size_bytes)
                                .ends_with(kMemberProtocolList);
    if (connection.is_admissible()) return SSL_CLIENT_HELLO_SUCCESS;
    *alert = SSL_AD_INTERNAL_ERROR;
    return SSL_CLIENT_HELLO_ERROR;
  }

  PeerState exchange_data(const DescriptorWatcher& watch_descriptor) override {
    ERR_clear_error();
    if (!is_finished_ && !plain_socket_.is_valid() &&
        check_tls_result(SSL_accept(session_.get())) > 0) {
      is_finished_ = !is_admissible() || !connect_to_server(watch_descriptor);
      is_counted_ = !is_finished_ && !is_member_;
      if (is_counted_) ++client_count_;
    }
    for (bool has_advanced = plain_socket_.is_valid(); has_advanced && !is_finished_;) {
      has_advanced = relay_requests();
      has_advanced |= !is_finished_ && relay_replies();
    }
    // SSL_read() reports no reset after the end of the input, or while requests are pending.
    is_finished_ |=
        (has_input_ended_ || peeked_bytes_ != 0) && is_socket_disconnected(socket_.get());
    if (is_finished_) return PeerState::kFinished;
    if (peeked_bytes_ != 0 && replies_.pending.empty()) return PeerState::kPolling;
    // From the handshake until it closes the connection, the worker enforces the timeouts.
    const bool has_worker =
        plain_socket_.is_valid() &&
        (replies_.pending.empty() || !is_socket_disconnected(plain_socket_.get()));
    return has_worker ? PeerState::kIdle : PeerState::kWaitingForPeer;
  }

 private:
  [[nodiscard]] bool is_admissible() const {
    return is_member_ || client_count_ < kMaxTlsConnectionCount;
  }

  Status connect_to_server(const DescriptorWatcher& watch_descriptor) {
    PAGEPOOL_ASSIGN(SocketPair sockets, create_socket_pair(SOCK_STREAM));
    plain_socket_ = std::move(sockets.local_end);
    PAGEPOOL_TRY(watch_descriptor(plain_socket_.get()));
    return send_descriptors(supervisor_socket_, std::array<std::byte, 1>{},
                            std::array{sockets.remote_end.get()});
  }

  // Returns the count of an OpenSSL call, or 0 if it failed or would block.
  std::size_t check_tls_result(int return_code) {
    if (return_code > 0) return return_code;
    const int error = SSL_get_error(session_.get(), return_code);
    if (error == SSL_ERROR_ZERO_RETURN && plain_socket_.is_valid()) {
      if (!std::exchange(has_input_ended_, true)) ::shutdown(plain_socket_.get(), SHUT_WR);
    } else if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) {
      is_finished_ = true;
    }
    return 0;
  }

  // These two return true if they transferred bytes.
  bool relay_requests() {
    auto& [storage, pending] = requests_;
    if (pending.empty()) {
      pending = {storage.data(),
                 check_tls_result(SSL_read(session_.get(), storage.data(), storage.size()))};
    }
    if (pending.empty()) return false;
    // If the worker has closed the connection, relay_replies() still delivers its last reply.
    const ssize_t size_bytes =
        ::send(plain_socket_.get(), pending.data(), pending.size(), MSG_NOSIGNAL);
    if (size_bytes > 0) pending = pending.subspan(size_bytes);
    return size_bytes > 0;
  }

  // A single byte is a worker's probe of the client; see late_write.h.
  [[nodiscard]] bool is_probe_unacknowledged() const {
    return peeked_bytes_ == 1 && !is_member_ && has_unacknowledged_output(socket_.get()) &&
           !has_peer_ended_output(plain_socket_.get());
  }

  // A probe, and all replies after a half-close, stay in the socket until the next call, so that
  // the worker can wait for their delivery.
  ssize_t receive_replies(std::span<char> buffer) {
    const int socket = plain_socket_.get();
    if (peeked_bytes_ != 0) ::recv(socket, buffer.data(), std::exchange(peeked_bytes_, 0), 0);
    const ssize_t size_bytes =
        ::recv(socket, buffer.data(), has_input_ended_ ? buffer.size() : 2, MSG_PEEK);
    if (size_bytes > 1 && !has_input_ended_) return ::recv(socket, buffer.data(), buffer.size(), 0);
    peeked_bytes_ = std::max<ssize_t>(size_bytes, 0);
    return size_bytes;
  }

  bool relay_replies() {
    auto& [storage, pending] = replies_;
    if (pending.empty()) {
      if (is_probe_unacknowledged()) return false;
      const ssize_t size_bytes = receive_replies(storage);
      if (size_bytes < 0 && errno == EAGAIN) return false;
      if (size_bytes <= 0) {
        SSL_shutdown(session_.get());
        is_finished_ = true;
        return false;
      }
      pending = std::span(storage).first(size_bytes);
    }
    const std::size_t sent_bytes =
        check_tls_result(SSL_write(session_.get(), pending.data(), pending.size()));
    pending = pending.subspan(sent_bytes);
    return sent_bytes > 0;
  }

  FileDescriptor socket_;
  FileDescriptor plain_socket_;  // Valid after the handshake.
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  int supervisor_socket_;
  std::size_t& client_count_;
  bool is_member_ = false;
  bool is_counted_ = false;
  bool is_finished_;
  bool has_input_ended_ = false;
  std::size_t peeked_bytes_ = 0;
  RelayBuffer requests_;
  RelayBuffer replies_;
};

}  // namespace

Result<TlsContext> load_server_tls_context(const TlsFiles& files) {
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) != 1 ||
      SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_path.c_str()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load a PEM certificate from {}: {}",
                      files.certificate_path, describe_tls_error());
  }
  // The default callback would ask for a passphrase on the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_PrivateKey_file(context.get(), files.key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot load {}, which must be the PEM key of {} without a passphrase: {}",
                      files.key_path, files.certificate_path, describe_tls_error());
  }
  return context;
}

Status run_tls_proxy(int listener, int retirement_socket, int supervisor_socket,
                     const TlsFiles& files) {
  PAGEPOOL_ASSIGN(const TlsContext context, load_server_tls_context(files));
  SSL_CTX_set_client_hello_cb(context.get(), TlsConnection::check_client_hello, nullptr);
  // A FIN without close_notify is a half-close too. RESP detects a truncated request by itself.
  SSL_CTX_set_options(context.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  std::size_t client_count = 0;
  return serve_peers(listener, retirement_socket,
                     kMaxTlsConnectionCount + kReservedTlsConnectionCount,
                     [&](FileDescriptor socket) {
                       return std::make_unique<TlsConnection>(std::move(socket), context.get(),
                                                              supervisor_socket, client_count);
                     });
}

}  // namespace pagepool
