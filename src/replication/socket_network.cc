#include "replication/socket_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "client/client.h"
#include "platform/background_task.h"
#include "platform/socket.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

// A lost SYN is repeated only after a second, so a short attempt comes first.
constexpr std::array<Duration, 2> kConnectTimeouts = {std::chrono::milliseconds(250),
                                                      std::chrono::milliseconds(900)};

constexpr char kAcceptedMarker = '.';

// Edge-triggered readiness, so that neither unread input nor an idle stream costs a system call.
struct PeerEvents {
  Status watch_descriptor(int descriptor, std::uint32_t events) {
    epoll_event event{.events = events | EPOLLET, .data = {.fd = descriptor}};
    if (::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) != 0)
      return make_system_error(errno, "cannot watch descriptor {}", descriptor);
    readable_descriptors.insert(descriptor);
    return {};
  }

  FileDescriptor epoll;
  FileDescriptor connect_event;
  std::set<int> readable_descriptors;
};

// Ends a connection whose peer has vanished. All fail, harmlessly, on a Unix socket.
void enable_keepalive(int socket) {
  const auto set_option = [socket](int level, int name, int value) {
    ::setsockopt(socket, level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, /*value=*/5000);
}

Result<Stream> connect_to_replicator(ClientOptions options, const MemberAddress& address) {
  PAGEPOOL_ASSIGN(options.address, parse_socket_address(address));
  // The address comes from etcd. Unlike the client's own check, this one also protects the pages.
  if (!options.tls_context && !options.allows_plaintext_password)
    PAGEPOOL_TRY(check_plaintext_peer(options.address));
  options.timeout = kConnectTimeouts[0];
  Result<Client> client = Client::connect(options);
  if (!client && client.error().code == ErrorCode::kTimeout) {
    options.timeout = kConnectTimeouts[1];
    client = Client::connect(options);
  }
  if (!client) return Failure(client.error());
  Stream stream = std::move(*client).release_stream();
  const auto deadline = std::chrono::steady_clock::now() + kConnectTimeouts[1];
  PAGEPOOL_TRY(stream.send_bytes("*1\r\n$9\r\nPOOL.PEER\r\n", deadline));
  // The worker would consume any byte that is sent before the replicator has the socket.
  const std::string expected = fmt::format("+OK\r\n{}", kAcceptedMarker);
  for (std::string reply; reply != expected;) {
    std::array<char, 256> buffer;
    PAGEPOOL_ASSIGN(const std::size_t size_bytes, stream.receive_bytes(buffer, deadline));
    if (!expected.starts_with(reply.append(buffer.data(), size_bytes)))
      return make_error(
          reply.starts_with("-NOAUTH") ? ErrorCode::kPermissionDenied : ErrorCode::kProtocol,
          "POOL.PEER failed: {}", reply.substr(0, reply.find('\r')));
  }
  return stream;
}

struct AuthenticatedStream {
  std::optional<Stream> stream;
  std::optional<std::string> rejected_password;  // See PeerStream::take_rejected_password().
};

// The members' passwords differ from the first to the last restart of a password change.
Result<AuthenticatedStream> connect_with_passwords(
    ClientOptions options, const MemberAddress& address,
    const std::vector<std::string>& other_passwords) {
  Result<Stream> stream = connect_to_replicator(options, address);
  if (stream) return AuthenticatedStream{std::move(*stream), std::nullopt};
  const std::string own_password = options.password;
  for (const std::string& password : other_passwords) {
    if (stream.error().code != ErrorCode::kPermissionDenied) break;
    options.password = password;
    stream = connect_to_replicator(options, address);
    if (stream) return AuthenticatedStream{std::move(*stream), own_password};
  }
  return Failure(stream.error());
}

class SocketStream final : public PeerStream {
 public:
  SocketStream(std::shared_ptr<PeerEvents> events, FileDescriptor socket)
      : events_(std::move(events)) {
    connection_->stream.emplace(std::move(socket));
  }

  SocketStream(std::shared_ptr<PeerEvents> events, const ClientOptions& options,
               const MemberAddress& address, const std::vector<std::string>& other_passwords)
      : events_(std::move(events)) {
    connect_task_.start(
        [connection = connection_, options, address, other_passwords]() -> Status {
          PAGEPOOL_ASSIGN(*connection, connect_with_passwords(options, address, other_passwords));
          return {};
        },
        [events = events_] { signal_wake_descriptor(events->connect_event.get()); });
  }

  Result<std::size_t> send_bytes(std::span<const std::byte> bytes) override {
    PAGEPOOL_TRY(finish_connecting());
    if (!is_connected_) return 0;
    return connection_->stream->try_send(bytes);
  }

  Result<std::size_t> receive_bytes(std::span<std::byte> buffer) override {
    PAGEPOOL_TRY(finish_connecting());
    if (!is_connected_) return 0;
    Stream& stream = *connection_->stream;
    if (!events_->readable_descriptors.contains(stream.get_descriptor())) return 0;
    PAGEPOOL_ASSIGN(const std::size_t size_bytes, stream.try_receive(buffer));
    if (size_bytes == 0) events_->readable_descriptors.erase(stream.get_descriptor());
    return size_bytes;
  }

  std::optional<std::string> take_rejected_password() override {
    if (!is_connected_) return std::nullopt;
    return std::exchange(connection_->rejected_password, std::nullopt);
  }

 private:
  Status finish_connecting() {
    if (is_connected_) return {};
    if (std::optional<Status> result = connect_task_.take_result()) status_ = std::move(*result);
    if (connect_task_.is_pending() || !status_) return status_;
    enable_keepalive(connection_->stream->get_descriptor());
    status_ = events_->watch_descriptor(connection_->stream->get_descriptor(), EPOLLIN | EPOLLOUT);
    is_connected_ = status_.has_value();
    return status_;
  }

  std::shared_ptr<PeerEvents> events_;
  // It belongs to `connect_task_` while that is pending.
  std::shared_ptr<AuthenticatedStream> connection_ = std::make_shared<AuthenticatedStream>();
  BackgroundTask connect_task_;
  Status status_;
  bool is_connected_ = false;
};

class SocketNetwork final : public PeerNetwork {
 public:
  SocketNetwork(ClientOptions options, std::vector<std::string> previous_passwords,
                int accept_socket, std::shared_ptr<PeerEvents> events)
      : options_(std::move(options)),
        previous_passwords_(std::move(previous_passwords)),
        accept_socket_(accept_socket),
        events_(std::move(events)) {}

  void poll_events() override {
    std::array<epoll_event, 64> events;
    const int count = ::epoll_wait(get_descriptor(), events.data(), events.size(), /*timeout=*/0);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      if (event.events != EPOLLOUT) events_->readable_descriptors.insert(int{event.data.fd});
    }
  }

  [[nodiscard]] int get_descriptor() const override { return events_->epoll.get(); }

  std::unique_ptr<PeerStream> connect_stream(const MemberAddress& address) override {
    std::vector<std::string> other_passwords = previous_passwords_;
    if (const auto entry = member_passwords_.find(address); entry != member_passwords_.end())
      other_passwords.insert(other_passwords.begin(), entry->second);
    return std::make_unique<SocketStream>(events_, options_, address, other_passwords);
  }

  void set_member_password(const MemberAddress& address, std::string_view password) override {
    member_passwords_[address] = password;
  }

  std::unique_ptr<PeerStream> accept_stream() override {
    while (events_->readable_descriptors.contains(accept_socket_)) {
      std::array<std::byte, sizeof(int)> payload;
      Result<ReceivedMessage> message = receive_descriptors(accept_socket_, payload);
      if (message && !message->descriptors.empty()) {
        ::send(message->descriptors.front().get(), &kAcceptedMarker, 1, MSG_NOSIGNAL);
        return std::make_unique<SocketStream>(events_, std::move(message->descriptors.front()));
      }
      // At the descriptor limit the kernel has closed that connection, and others may follow.
      if (message || message.error().system_errno == EAGAIN ||
          message.error().code != ErrorCode::kResourceExhausted) {
        events_->readable_descriptors.erase(accept_socket_);
      }
    }
    return nullptr;
  }

 private:
  ClientOptions options_;
  std::vector<std::string> previous_passwords_;
  std::map<MemberAddress, std::string> member_passwords_;
  int accept_socket_;
  std::shared_ptr<PeerEvents> events_;
};

}  // namespace

Result<std::unique_ptr<PeerNetwork>> create_socket_network(const GroupOptions& group,
                                                           int accept_socket) {
  ClientOptions options{.password = group.peer_password,
                        .allows_plaintext_password = group.allows_plaintext_peers};
  if (!group.peer_ca_path.empty()) {
    PAGEPOOL_ASSIGN(options.tls_context, load_member_tls_context(group.peer_ca_path));
  }
  auto events = std::make_shared<PeerEvents>();
  events->epoll = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
  if (!events->epoll.is_valid()) return make_system_error(errno, "cannot create an epoll instance");
  PAGEPOOL_ASSIGN(events->connect_event, create_wake_event());
  PAGEPOOL_TRY(events->watch_descriptor(events->connect_event.get(), EPOLLIN));
  PAGEPOOL_TRY(events->watch_descriptor(accept_socket, EPOLLIN));
  return std::make_unique<SocketNetwork>(std::move(options), group.previous_peer_passwords,
                                         accept_socket, std::move(events));
}

}  // namespace pagepool
