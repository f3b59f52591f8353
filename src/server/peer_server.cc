#include "server/peer_server.h"

#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <set>

#include "server/event_loop.h"

namespace pagepool {
namespace {

constexpr Duration kPeerTimeout = std::chrono::seconds(5);
constexpr Duration kPeerPollInterval = std::chrono::milliseconds(2);

class PeerServer {
 public:
  PeerServer(int listener, std::size_t max_connection_count,
             const PeerConnectionFactory& create_connection)
      : listener_(listener),
        max_connection_count_(max_connection_count),
        create_connection_(create_connection) {}

  Status run_event_loop(int retirement_socket) {
    std::vector<EventLoop::Watch> watches;
    PAGEPOOL_ASSIGN(watches.emplace_back(),
                    loop_.watch_descriptor(listener_, [this] { accept_peer(); }));
    const auto close_listener = [&] {
      watches.clear();
      ::close(listener_);
    };
    if (retirement_socket >= 0) {
      PAGEPOOL_ASSIGN(watches.emplace_back(),
                      loop_.watch_descriptor(retirement_socket, close_listener));
    }
    while (watches.empty() ? !peers_.empty() : is_listening_ || retirement_socket >= 0) {
      const auto next = find_earliest_deadline();
      if (next != peers_.end() && next->second.deadline <= get_time()) {
        peers_.erase(next);
      } else {
        const TimePoint deadline = next == peers_.end() ? TimePoint::max() : next->second.deadline;
        loop_.dispatch_events(polling_keys_.empty() ? deadline : get_time() + kPeerPollInterval);
        serve_polling_peers();
      }
    }
    return {};
  }

 private:
  struct Peer {
    std::unique_ptr<PeerConnection> connection;
    std::vector<EventLoop::Watch> watches;
    TimePoint deadline = TimePoint::max();
  };

  std::map<int, Peer>::iterator find_earliest_deadline() {
    return std::ranges::min_element(peers_, {},
                                    [](const auto& entry) { return entry.second.deadline; });
  }

  void accept_peer() {
    FileDescriptor socket(::accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    is_listening_ = socket.is_valid() || errno != EINVAL;
    if (!socket.is_valid()) return;
    if (peers_.size() >= max_connection_count_) {
      const auto oldest = find_earliest_deadline();
      if (oldest->second.deadline == TimePoint::max()) return;
      peers_.erase(oldest);
    }
    const int key = socket.get();
    peers_[key].connection = create_connection_(std::move(socket));
    // A new socket is writable, so the first event follows at once.
    if (!watch_descriptor(key, key)) peers_.erase(key);
  }

  Status watch_descriptor(int key, int descriptor) {
    const auto handler = [this, key] { serve_peer(key); };
    PAGEPOOL_ASSIGN(peers_.at(key).watches.emplace_back(),
                    loop_.watch_descriptor(descriptor, handler, EPOLLIN | EPOLLOUT | EPOLLET));
    return {};
  }

  void serve_polling_peers() {
    for (const int key : std::exchange(polling_keys_, {})) {
      if (peers_.contains(key)) serve_peer(key);
    }
  }

  void serve_peer(int key) {
    Peer& peer = peers_.at(key);
    const PeerState state = peer.connection->exchange_data(
        [&](int descriptor) { return watch_descriptor(key, descriptor); });
    if (state == PeerState::kPolling) polling_keys_.insert(key);
    peer.deadline = state != PeerState::kWaitingForPeer
                        ? TimePoint::max()
                        : std::min(peer.deadline, get_time() + kPeerTimeout);
    if (state == PeerState::kFinished) peers_.erase(key);
  }

  int listener_;
  bool is_listening_ = true;
  std::size_t max_connection_count_;
  const PeerConnectionFactory& create_connection_;
  EventLoop loop_;
  std::map<int, Peer> peers_;  // By socket descriptor.
  std::set<int> polling_keys_;
};

}  // namespace

Status serve_peers(int listener, int retirement_socket, std::size_t max_connection_count,
                   const PeerConnectionFactory& create_connection) {
  return PeerServer(listener, max_connection_count, create_connection)
      .run_event_loop(retirement_socket);
}

}  // namespace pagepool
