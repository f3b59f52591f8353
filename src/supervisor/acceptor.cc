#include "supervisor/acceptor.h"

#include <sys/socket.h>

#include "supervisor/resource_limits.h"

namespace pagepool {
namespace {

constexpr int kMaxAcceptCountPerEvent = 64;
constexpr std::string_view kDescriptorLimitText =
    "raise the server's descriptor limit (ulimit -Hn)";

}  // namespace

Acceptor::Acceptor(EventLoop& loop, ConnectionRouter& router, AttachedHandles& handles,
                   const ServerState& server)
    : loop_(loop), router_(router), handles_(handles), server_(server) {}

Status Acceptor::watch_listeners(const Listeners& listeners, const ServerOptions& options) {
  for (const FileDescriptor& socket : listeners.unix_sockets) {
    PAGEPOOL_TRY(watch_unix_listener(socket));
  }
  if (listeners.tls_socket.is_valid()) {
    PAGEPOOL_TRY(watch_tls_proxy(listeners.tls_proxy_sockets.local_end));
  }
  if (!listeners.tcp_socket.is_valid()) return {};
  return watch_tcp_listener(listeners.tcp_socket, options);
}

Status Acceptor::watch_tcp_listener(const FileDescriptor& listener, const ServerOptions& options) {
  if (options.passwords.is_any_set()) {
    return watch_listener(listener, [this](FileDescriptor socket) {
      add_connection(std::move(socket), AccessLevel::kNone);
    });
  }
  if (!authorizer_) {
    authorizer_.emplace(loop_, options.socket_group_id, [this](FileDescriptor socket) {
      add_connection(std::move(socket), AccessLevel::kFull);
    });
  }
  return watch_listener(listener, [this](FileDescriptor socket) {
    if (!has_spare_descriptors(router_.get_member_reserve_count()))
      return router_.refuse_client(socket, kDescriptorLimitText);
    authorizer_->authorize_connection(std::move(socket));
  });
}

Status Acceptor::watch_unix_listener(const FileDescriptor& listener) {
  return watch_listener(listener,
                        [this](FileDescriptor socket) { wait_for_first_byte(std::move(socket)); });
}

Status Acceptor::watch_tls_proxy(const FileDescriptor& proxy_socket) {
  const auto receive_socket = [this, descriptor = proxy_socket.get()] {
    std::array<std::byte, 1> payload;
    Result<ReceivedMessage> message = receive_descriptors(descriptor, payload);
    if (message) add_connection(std::move(message->descriptors.at(0)), AccessLevel::kNone);
  };
  PAGEPOOL_ASSIGN(listener_watches_.emplace_back(),
                  loop_.watch_descriptor(proxy_socket.get(), receive_socket));
  return {};
}

Status Acceptor::watch_listener(const FileDescriptor& listener,
                                std::function<void(FileDescriptor)> handler) {
  const auto accept_sockets = [descriptor = listener.get(), handler = std::move(handler)] {
    for (int count = 0; count < kMaxAcceptCountPerEvent; ++count) {
      FileDescriptor socket(::accept4(descriptor, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_valid()) return;
      handler(std::move(socket));
    }
  };
  PAGEPOOL_ASSIGN(listener_watches_.emplace_back(),
                  loop_.watch_descriptor(listener.get(), accept_sockets));
  return {};
}

void Acceptor::add_connection(FileDescriptor socket, AccessLevel access_level) {
  if (!has_spare_descriptors(router_.get_member_reserve_count()))
    return router_.refuse_client(socket, kDescriptorLimitText);
  const bool is_member_only = !has_spare_descriptors() || !router_.has_channel_for_client();
  router_.add_connection(std::move(socket), access_level, is_member_only);
}

void Acceptor::wait_for_first_byte(FileDescriptor socket) {
  // A few may exceed the limit, so that the refusal can be in the client's own protocol.
  if (!has_spare_descriptors() && silent_sockets_.size() >= kReservedDescriptorCount / 4) {
    return router_.refuse_client(socket, kDescriptorLimitText);
  }
  const int descriptor = socket.get();
  auto watch =
      loop_.watch_descriptor(descriptor, [this, descriptor] { classify_socket(descriptor); });
  if (!watch) return router_.refuse_client(socket, watch.error().message);
  silent_sockets_.emplace(descriptor, SilentSocket{std::move(socket), std::move(*watch)});
}

std::vector<int> Acceptor::list_silent_sockets() const {
  std::vector<int> descriptors;
  descriptors.reserve(silent_sockets_.size());
  for (const auto& [descriptor, socket] : silent_sockets_) descriptors.push_back(descriptor);
  return descriptors;
}

void Acceptor::classify_socket(int descriptor) {
  FileDescriptor socket = std::move(silent_sockets_.at(descriptor).socket);
  silent_sockets_.erase(descriptor);
  char first_byte = 0;
  if (::recv(descriptor, &first_byte, 1, MSG_PEEK) != 1) return;
  if (first_byte != kAttachMagic[0]) return add_connection(std::move(socket), AccessLevel::kFull);
  if (has_spare_descriptors()) return handles_.attach_handle(std::move(socket));
  router_.count_refused_client();
  send_attach_error(socket, {ErrorCode::kResourceExhausted,
                             fmt::format("too many clients: {}", kDescriptorLimitText)});
}

std::size_t Acceptor::count_client_descriptors() const {
  return router_.get_connection_count() + silent_sockets_.size() +
         (authorizer_ ? authorizer_->get_descriptor_count() : 0) + handles_.get_descriptor_count();
}

std::uint32_t Acceptor::get_max_worker_count() const {
  return count_possible_workers(count_client_descriptors());
}

// Clients must leave enough descriptors for replacing every worker.
bool Acceptor::has_spare_descriptors(std::size_t excess_count) const {
  return count_possible_workers(std::max(count_client_descriptors(), excess_count) -
                                excess_count) >=
         std::max<std::size_t>(server_.requested_worker_count.load(), router_.get_link_count());
}

}  // namespace pagepool
