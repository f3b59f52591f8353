#pragma once

#include <functional>
#include <unordered_map>

#include "supervisor/attached_handles.h"
#include "supervisor/connection_router.h"
#include "supervisor/listeners.h"
#include "supervisor/peer_authorizer.h"

namespace pagepool {

// Accepts sockets, and passes each to the router or, if it is a library handle's, to `handles`.
class Acceptor {
 public:
  Acceptor(EventLoop& loop, ConnectionRouter& router, AttachedHandles& handles,
           const ServerState& server);

  // `listeners` must outlive this object.
  Status watch_listeners(const Listeners& listeners, const ServerOptions& options);
  // New connections then wait in the backlog until watch_listeners() is called again.
  void cancel_listener_watches() { listener_watches_.clear(); }

  // Takes a Unix connection whose protocol is not known yet.
  void wait_for_first_byte(FileDescriptor socket);
  [[nodiscard]] std::vector<int> list_silent_sockets() const;
  // Whether a connection waits for the lookup of its user's groups.
  [[nodiscard]] bool has_undecided_connections() const {
    return authorizer_ && authorizer_->has_undecided_connections();
  }

  // Returns the largest worker count that the descriptor limit allows beside the current clients.
  [[nodiscard]] std::uint32_t get_max_worker_count() const;

 private:
  Status watch_tcp_listener(const FileDescriptor& listener, const ServerOptions& options);
  // Whoever can open a Unix socket can map the pool, so its connections need no password.
  Status watch_unix_listener(const FileDescriptor& listener);
  // Receives the plain-text sockets of the TLS proxy.
  Status watch_tls_proxy(const FileDescriptor& proxy_socket);
  Status watch_listener(const FileDescriptor& listener,
                        std::function<void(FileDescriptor)> handler);
  void add_connection(FileDescriptor socket, AccessLevel access_level);
  void classify_socket(int descriptor);
  [[nodiscard]] std::size_t count_client_descriptors() const;
  // `excess_count` of the clients' descriptors do not count.
  [[nodiscard]] bool has_spare_descriptors(std::size_t excess_count = 0) const;

  struct SilentSocket {
    FileDescriptor socket;
    EventLoop::Watch watch;
  };

  EventLoop& loop_;
  ConnectionRouter& router_;
  AttachedHandles& handles_;
  const ServerState& server_;
  std::optional<PeerAuthorizer> authorizer_;  // For a TCP listener without a password.
  std::vector<EventLoop::Watch> listener_watches_;
  std::unordered_map<int, SilentSocket> silent_sockets_;  // By descriptor.
};

}  // namespace pagepool
