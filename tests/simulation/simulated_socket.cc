// Unix sockets: platform/socket.h, platform/socket_transfer.h and the C library's calls.

#include "simulation/simulated_socket.h"

#include <algorithm>
#include <cerrno>

#include "platform/socket.h"
#include "platform/socket_transfer.h"
#include "simulation/descriptors.h"

namespace pagepool::simulation {
namespace {

using ObjectList = std::vector<std::shared_ptr<KernelObject>>;

// One end of a connection.
class Socket final : public KernelObject {
 public:
  // A small capacity splits requests and replies at many offsets, and blocks their senders.
  static std::array<std::shared_ptr<Socket>, 2> create_pair(bool has_packets) {
    const std::array ends{std::make_shared<Socket>(), std::make_shared<Socket>()};
    for (const int index : {0, 1}) {
      ends[index]->peer_ = ends[1 - index].get();
      ends[index]->has_packets_ = has_packets;
      const std::size_t small_bytes = has_packets ? 1 : 1024 + get_scheduler().draw_integer(8192);
      ends[index]->capacity_bytes_ = get_scheduler().draw_boolean(0.3) ? small_bytes : 200 * kKiB;
    }
    return ends;
  }

  ~Socket() override {
    if (peer_ == nullptr) return;
    peer_->is_reset_ = !messages_.empty();
    shut_down(SHUT_RDWR);
    peer_->peer_ = nullptr;
  }

  [[nodiscard]] std::uint32_t get_events() const override {
    return (!messages_.empty() ? POLLIN : 0) | (has_input_ended_ ? POLLIN | POLLRDHUP : 0) |
           (has_output_ended_ || count_free_bytes() != 0 ? POLLOUT : 0) |
           (has_input_ended_ && has_output_ended_ ? POLLHUP : 0) | (is_reset_ ? POLLERR : 0);
  }

  ssize_t send_message(std::string_view bytes, ObjectList objects = {}) {
    if (has_output_ended_) return fail_with_errno(EPIPE);
    if (count_free_bytes() == 0) return fail_with_errno(EAGAIN);
    if (!has_packets_) bytes = bytes.substr(0, count_free_bytes());
    peer_->messages_.push_back({std::string(bytes), std::move(objects)});
    peer_->queued_bytes_ += bytes.size();
    peer_->signal_events(POLLIN);
    return std::ssize(bytes);
  }

  ssize_t receive_message(std::span<char> buffer, int flags = 0, ObjectList* objects = nullptr) {
    if (is_reset_ && (has_packets_ || messages_.empty())) {
      is_reset_ = false;
      return fail_with_errno(ECONNRESET);
    }
    if (messages_.empty()) return has_input_ended_ ? 0 : fail_with_errno(EAGAIN);
    if ((flags & MSG_PEEK) != 0) return messages_.front().bytes.copy(buffer.data(), buffer.size());
    std::size_t size_bytes = 0;
    for (bool is_complete = false; !is_complete && !messages_.empty();) {
      Message& message = messages_.front();
      const std::size_t copied_bytes =
          message.bytes.copy(buffer.data() + size_bytes, buffer.size() - size_bytes);
      size_bytes += copied_bytes;
      is_complete = has_packets_ || !message.objects.empty() || size_bytes == buffer.size();
      if (objects != nullptr) *objects = std::exchange(message.objects, {});
      message.bytes.erase(0, copied_bytes);
      SIMULATION_REQUIRE(!has_packets_ || message.bytes.empty(), "a packet was truncated");
      if (message.bytes.empty()) messages_.pop_front();
    }
    queued_bytes_ -= size_bytes;
    if (peer_ != nullptr) peer_->signal_events(POLLOUT);
    return static_cast<ssize_t>(size_bytes);
  }

  void shut_down(int direction) {
    if (peer_ == nullptr) return;
    if (direction != SHUT_RD) has_output_ended_ = peer_->has_input_ended_ = true;
    if (direction != SHUT_WR) has_input_ended_ = peer_->has_output_ended_ = true;
    signal_events(UINT32_MAX);
    peer_->signal_events(UINT32_MAX);
  }

  [[nodiscard]] bool has_unread_output() const {
    return peer_ != nullptr && peer_->queued_bytes_ != 0;
  }

  int peer_pid = 0;

 private:
  struct Message {
    std::string bytes;
    ObjectList objects;
  };

  [[nodiscard]] std::size_t count_free_bytes() const {
    return capacity_bytes_ - std::min(capacity_bytes_, peer_->queued_bytes_);
  }

  Socket* peer_ = nullptr;
  bool has_packets_ = false;
  std::size_t capacity_bytes_ = 0;  // For what it has sent.
  std::deque<Message> messages_;    // What it has not received yet.
  std::size_t queued_bytes_ = 0;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  bool is_reset_ = false;  // The peer was closed with unread input.
};

struct Listener final : KernelObject {
  [[nodiscard]] std::uint32_t get_events() const override { return backlog.empty() ? 0 : POLLIN; }

  int owner_pid = get_scheduler().get_current_process().pid;
  std::deque<std::shared_ptr<Socket>> backlog;
};

std::weak_ptr<Listener>& find_listener(const std::string& path) {
  static std::map<std::pair<std::size_t, std::string>, std::weak_ptr<Listener>> listeners;
  return listeners[{get_scheduler().get_host_index(), path}];
}

Socket& get_socket(int descriptor) { return *get_kernel_object<Socket>(descriptor); }

// The call completes, and the kernel stores its result, even if the process is killed meanwhile.
TransferStatus run_transfer(const void* site, TransferRecord& record,
                            const std::function<ssize_t()>& transfer) {
  ssize_t size_bytes = 0;
  get_scheduler().reach_preemption_point(__builtin_return_address(0));
  get_scheduler().run_system_call([&] {
    get_scheduler().reach_preemption_point(site);
    size_bytes = transfer();
    if (size_bytes > 0) record.message.msg_len = size_bytes;
  });
  if (size_bytes < 0)
    return errno == EAGAIN ? TransferStatus::kWouldBlock : TransferStatus::kFailed;
  return size_bytes == 0 ? TransferStatus::kEndOfStream : TransferStatus::kTransferred;
}

}  // namespace

void link_socket(const std::string& path, const std::string& new_path) {
  find_listener(new_path) = find_listener(path);
}

SIMULATED_FUNCTION(int, socketpair)(int /*domain*/, int type, int /*protocol*/, int* descriptors) {
  for (const auto& end : Socket::create_pair((type & SOCK_SEQPACKET) == SOCK_SEQPACKET)) {
    *descriptors++ = add_descriptor(end).release();
  }
  return 0;
}

SIMULATED_FUNCTION(int, accept4)
(int descriptor, sockaddr* /*address*/, socklen_t* /*size_bytes*/, int /*flags*/) {
  REACH_CALLER_PREEMPTION_POINT();
  auto& backlog = get_kernel_object<Listener>(descriptor)->backlog;
  if (backlog.empty()) return fail_with_errno(EAGAIN);
  FileDescriptor socket = add_descriptor(backlog.front());
  backlog.pop_front();
  return socket.release();
}

SIMULATED_FUNCTION(ssize_t, send)
(int socket, const char* bytes, std::size_t size_bytes, int /*flags*/) {
  REACH_CALLER_PREEMPTION_POINT();
  return get_socket(socket).send_message({bytes, size_bytes});
}

SIMULATED_FUNCTION(ssize_t, recv)(int socket, char* buffer, std::size_t size_bytes, int flags) {
  REACH_CALLER_PREEMPTION_POINT();
  return get_socket(socket).receive_message({buffer, size_bytes}, flags);
}

SIMULATED_FUNCTION(int, shutdown)(int socket, int direction) {
  REACH_CALLER_PREEMPTION_POINT();
  get_socket(socket).shut_down(direction);
  return 0;
}

SIMULATED_FUNCTION(int, getsockopt)
(int socket, int /*level*/, int option, ucred* credentials, socklen_t* /*size_bytes*/) {
  SIMULATION_REQUIRE(option == SO_PEERCRED, "socket option {} is not simulated", option);
  *credentials = {.pid = get_socket(socket).peer_pid};
  return 0;
}

}  // namespace pagepool::simulation

namespace pagepool {

using simulation::get_socket;

Result<FileDescriptor> listen_on_address(const SocketAddress& address) {
  const auto listener = std::make_shared<simulation::Listener>();
  simulation::find_listener(address.path) = listener;
  return simulation::add_descriptor(listener);
}

Result<FileDescriptor> connect_to_address(const SocketAddress& address, Duration /*timeout*/) {
  REACH_CALLER_PREEMPTION_POINT();
  const auto listener = simulation::find_listener(address.path).lock();
  if (!listener) return make_error(ErrorCode::kUnavailable, "cannot connect to {}", address.path);
  const auto [client_end, server_end] = simulation::Socket::create_pair(/*has_packets=*/false);
  client_end->peer_pid = listener->owner_pid;
  server_end->peer_pid = simulation::get_scheduler().get_current_process().pid;
  listener->backlog.push_back(server_end);
  listener->signal_events(POLLIN);
  return simulation::add_descriptor(client_end);
}

Status wait_for_descriptor(int descriptor, short events, TimePoint deadline) {
  pollfd request{.fd = descriptor, .events = events};
  if (simulation::poll_descriptors({&request, 1}, deadline - get_time()) != 0) return {};
  return make_error(ErrorCode::kTimeout, "the timeout expired");
}

Status send_descriptors(int socket, std::span<const std::byte> payload,
                        std::span<const int> descriptors) {
  REACH_CALLER_PREEMPTION_POINT();
  simulation::ObjectList objects;
  for (const int descriptor : descriptors) {
    objects.push_back(simulation::get_kernel_object<simulation::KernelObject>(descriptor));
  }
  const ssize_t size_bytes = get_socket(socket).send_message(
      {reinterpret_cast<const char*>(payload.data()), payload.size()}, std::move(objects));
  if (size_bytes < 0) return make_system_error(errno, "sendmsg");
  if (size_bytes == std::ssize(payload)) return {};
  return make_error(ErrorCode::kIo, "sendmsg sent {} of {} bytes", size_bytes, payload.size());
}

Result<ReceivedMessage> receive_descriptors(int socket, std::span<std::byte> payload) {
  REACH_CALLER_PREEMPTION_POINT();
  simulation::ObjectList objects;
  const ssize_t size_bytes = get_socket(socket).receive_message(
      {reinterpret_cast<char*>(payload.data()), payload.size()}, /*flags=*/0, &objects);
  if (size_bytes < 0) return make_system_error(errno, "recvmsg");
  ReceivedMessage message{.size_bytes = static_cast<std::size_t>(size_bytes)};
  for (const auto& object : objects)
    message.descriptors.push_back(simulation::add_descriptor(object));
  return message;
}

TransferStatus receive_bytes(int socket, std::span<char> buffer, TransferRecord& record) {
  return simulation::run_transfer(__builtin_return_address(0), record,
                                  [&] { return get_socket(socket).receive_message(buffer); });
}

TransferStatus send_bytes(int socket, std::span<char> bytes, TransferRecord& record) {
  return simulation::run_transfer(__builtin_return_address(0), record, [&] {
    return get_socket(socket).send_message({bytes.data(), bytes.size()});
  });
}

std::string describe_peer(int socket) { return fmt::format("pid:{}", get_socket(socket).peer_pid); }

bool is_socket_disconnected(int socket) {
  REACH_CALLER_PREEMPTION_POINT();
  return (get_socket(socket).get_events() & (POLLHUP | POLLERR)) != 0;
}

bool has_peer_ended_output(int socket) {
  REACH_CALLER_PREEMPTION_POINT();
  return (get_socket(socket).get_events() & (POLLRDHUP | POLLHUP | POLLERR)) != 0;
}

bool has_unacknowledged_output(int socket) { return get_socket(socket).has_unread_output(); }

void shut_down_output(int socket) { get_socket(socket).shut_down(SHUT_WR); }

}  // namespace pagepool
