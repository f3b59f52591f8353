#include "platform/socket.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstring>
#include <memory>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "platform/kernel_files.h"

namespace pagepool {
namespace {

using Clock = std::chrono::steady_clock;

// One resolved form of a SocketAddress.
struct Endpoint {
  [[nodiscard]] std::uint16_t get_port() const {
    return ntohs(generic.sa_family == AF_INET6 ? ipv6.sin6_port : ipv4.sin_port);
  }

  union {
    sockaddr_storage storage{};
    sockaddr generic;
    sockaddr_in ipv4;
    sockaddr_in6 ipv6;
    sockaddr_un local;
  };
  socklen_t size_bytes = sizeof(sockaddr_storage);
  FileDescriptor directory;  // Keeps a /proc/thread-self/fd path in `local` valid.
};

union ControlBuffer {
  cmsghdr header;
  char bytes[CMSG_SPACE(kMaxDescriptorsPerMessage * sizeof(int))];
};

// sun_path holds 107 bytes, so a longer path goes through a descriptor of its directory.
Result<Endpoint> resolve_unix_path(const std::string& path) {
  constexpr std::size_t kMaxPathBytes = sizeof(sockaddr_un::sun_path) - 1;
  Endpoint endpoint;
  std::string short_path = path;
  const std::size_t name_offset = path.rfind('/') + 1;
  if (path.size() > kMaxPathBytes && name_offset > 0) {
    const std::string directory = path.substr(0, name_offset);
    endpoint.directory.reset(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!endpoint.directory.is_valid()) {
      return make_system_error(errno, "cannot open the directory of socket {}", path);
    }
    short_path = fmt::format("/proc/thread-self/fd/{}/{}", endpoint.directory.get(),
                             path.substr(name_offset));
  }
  if (short_path.size() > kMaxPathBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file name of socket {} is too long; use at most 80 bytes", path);
  }
  endpoint.local.sun_family = AF_UNIX;
  short_path.copy(endpoint.local.sun_path, kMaxPathBytes);
  endpoint.size_bytes = sizeof(sockaddr_un);
  return endpoint;
}

// Returns at least one endpoint.
Result<std::vector<Endpoint>> resolve_address(const SocketAddress& address) {
  std::vector<Endpoint> endpoints;
  if (address.is_unix()) {
    PAGEPOOL_ASSIGN(endpoints.emplace_back(), resolve_unix_path(address.path));
    return endpoints;
  }
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first_entry = nullptr;
  const int return_code = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(),
                                        &hints, &first_entry);
  if (return_code != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host {}: {}", address.host,
                      ::gai_strerror(return_code));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first_entry, ::freeaddrinfo);
  for (const addrinfo* entry = first_entry; entry != nullptr; entry = entry->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back();
    std::memcpy(&endpoint.storage, entry->ai_addr, entry->ai_addrlen);
    endpoint.size_bytes = entry->ai_addrlen;
  }
  return endpoints;
}

bool is_loopback_endpoint(const Endpoint& endpoint) {
  if (endpoint.generic.sa_family == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&endpoint.ipv6.sin6_addr);
  return ntohl(endpoint.ipv4.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

// Shortens an IPv4-mapped host in the format below to that IPv4 host.
std::string unmap_kernel_host(const std::string& host) {
  const std::string prefix = fmt::format("{:024X}", htonl(0xFFFF));
  return host.starts_with(prefix) ? host.substr(prefix.size()) : host;
}

// Returns the host as the 8 or 32 hexadecimal digits of /proc/net/tcp and /proc/net/tcp6.
Result<std::string> format_kernel_host(const SocketAddress& address) {
  PAGEPOOL_ASSIGN(const std::vector<Endpoint> endpoints, resolve_address(address));
  const Endpoint& endpoint = endpoints.front();
  if (endpoint.generic.sa_family == AF_INET)
    return fmt::format("{:08X}", endpoint.ipv4.sin_addr.s_addr);
  std::string host;
  for (const std::uint32_t word : endpoint.ipv6.sin6_addr.s6_addr32)
    host += fmt::format("{:08X}", word);
  return unmap_kernel_host(host);
}

std::vector<std::string> list_listening_hosts(std::uint16_t port) {
  constexpr std::string_view kListenState = "0A";
  const std::string port_suffix = fmt::format(":{:04X}", port);
  std::istringstream table(read_optional_file("/proc/self/net/tcp") +
                           read_optional_file("/proc/self/net/tcp6"));
  std::vector<std::string> hosts;
  std::string index;
  std::string local;
  std::string remote;
  std::string state;
  while (table >> index >> local >> remote >> state) {
    if (state == kListenState && local.ends_with(port_suffix))
      hosts.push_back(unmap_kernel_host(local.substr(0, local.size() - port_suffix.size())));
    table.ignore(INT_MAX, '\n');
  }
  return hosts;
}

Status enable_socket_option(int socket, int level, int option) {
  const int enabled = 1;
  if (::setsockopt(socket, level, option, &enabled, sizeof(enabled)) != 0) {
    return make_system_error(errno, "setsockopt(level={}, option={})", level, option);
  }
  return {};
}

Result<FileDescriptor> create_socket(const Endpoint& endpoint) {
  const int family = endpoint.generic.sa_family;
  FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid()) return make_system_error(errno, "socket(family={})", family);
  if (family != AF_UNIX) PAGEPOOL_TRY(enable_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY));
  return socket;
}

Result<FileDescriptor> connect_to_endpoint(const Endpoint& endpoint, Clock::time_point deadline) {
  PAGEPOOL_ASSIGN(FileDescriptor socket, create_socket(endpoint));
  int system_errno = 0;
  while (true) {
    if (::connect(socket.get(), &endpoint.generic, endpoint.size_bytes) == 0) return socket;
    system_errno = errno;
    if (system_errno != EAGAIN) break;
    // The backlog of a Unix socket is full, and poll(2) cannot report when it has room.
    if (Clock::now() >= deadline) return make_error(ErrorCode::kTimeout, "the backlog is full");
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  if (system_errno == EINPROGRESS) {
    PAGEPOOL_TRY(wait_for_descriptor(socket.get(), POLLOUT, deadline));
    socklen_t size_bytes = sizeof(system_errno);
    ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &system_errno, &size_bytes);
  }
  if (system_errno != 0) return make_system_error(system_errno, "connect");
  return socket;
}

void remove_stale_socket_file(const std::string& path, const Endpoint& endpoint) {
  struct stat file_status {};
  if (::lstat(path.c_str(), &file_status) != 0 || !S_ISSOCK(file_status.st_mode)) return;
  const Result<FileDescriptor> probe = connect_to_endpoint(endpoint, Clock::now());
  if (!probe && probe.error().system_errno == ECONNREFUSED) ::unlink(path.c_str());
}

}  // namespace

Result<bool> is_loopback_address(const SocketAddress& address) {
  if (address.is_unix()) return true;
  PAGEPOOL_ASSIGN(const std::vector<Endpoint> endpoints, resolve_address(address));
  return std::all_of(endpoints.begin(), endpoints.end(), is_loopback_endpoint);
}

Result<FileDescriptor> bind_to_address(const SocketAddress& address) {
  PAGEPOOL_ASSIGN(const std::vector<Endpoint> endpoints, resolve_address(address));
  const Endpoint& endpoint = endpoints.front();
  const std::string address_text = format_socket_address(address);
  PAGEPOOL_ASSIGN(FileDescriptor socket, create_socket(endpoint));
  if (address.is_unix()) {
    remove_stale_socket_file(address.path, endpoint);
    // bind(2) copies this mode to the file, so the socket is never accessible to other users.
    if (::fchmod(socket.get(), S_IRUSR | S_IWUSR) != 0) {
      return make_system_error(errno, "cannot set the mode of socket {}", address_text);
    }
  } else {
    PAGEPOOL_TRY(enable_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR));
  }
  if (::bind(socket.get(), &endpoint.generic, endpoint.size_bytes) != 0) {
    return make_system_error(errno, "cannot listen on {}", address_text);
  }
  return socket;
}

Result<FileDescriptor> listen_on_address(const SocketAddress& address) {
  PAGEPOOL_ASSIGN(FileDescriptor socket, bind_to_address(address));
  if (::listen(socket.get(), INT_MAX) == 0) return socket;
  const int system_errno = errno;
  return make_system_error(system_errno, "cannot listen on {}", format_socket_address(address));
}

Result<bool> has_conflicting_listener(const SocketAddress& address,
                                      std::span<const SocketAddress> closed_listeners,
                                      std::span<const SocketAddress> added_listeners) {
  std::vector<std::string> other_hosts = list_listening_hosts(address.port);
  for (const SocketAddress& listener : closed_listeners) {
    PAGEPOOL_ASSIGN(const std::string closed_host, format_kernel_host(listener));
    std::erase(other_hosts, closed_host);
  }
  PAGEPOOL_ASSIGN(const std::string host, format_kernel_host(address));
  const auto is_wildcard = [](const std::string& text) {
    return text.find_first_not_of('0') == std::string::npos;
  };
  for (const SocketAddress& listener : added_listeners) {
    PAGEPOOL_ASSIGN(other_hosts.emplace_back(), format_kernel_host(listener));
    if (is_wildcard(other_hosts.back()) && other_hosts.back().size() > host.size()) return true;
  }
  // Our IPv6 wildcard includes IPv4. Another one that did so could not share the port with ours.
  return std::ranges::any_of(other_hosts, [&](const std::string& other) {
    return other == host || (is_wildcard(host) && host.size() >= other.size()) ||
           (is_wildcard(other) && host.size() == other.size());
  });
}

Result<std::uint16_t> get_local_port(int socket) {
  Endpoint endpoint;
  if (::getsockname(socket, &endpoint.generic, &endpoint.size_bytes) != 0) {
    return make_system_error(errno, "getsockname(socket={})", socket);
  }
  return endpoint.get_port();
}

std::string describe_peer(int socket) {
  Endpoint endpoint;
  if (::getpeername(socket, &endpoint.generic, &endpoint.size_bytes) != 0) return "?:0";
  if (endpoint.generic.sa_family == AF_UNIX) {
    ucred credentials{};
    socklen_t size_bytes = sizeof(credentials);
    ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size_bytes);
    return fmt::format("pid:{}", credentials.pid);
  }
  char host[NI_MAXHOST] = "?";
  ::getnameinfo(&endpoint.generic, endpoint.size_bytes, host, sizeof(host), nullptr, 0,
                NI_NUMERICHOST);
  return format_socket_address({host, endpoint.get_port()});
}

Result<FileDescriptor> connect_to_address(const SocketAddress& address, Duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  PAGEPOOL_ASSIGN(const std::vector<Endpoint> endpoints, resolve_address(address));
  const std::string context = "cannot connect to " + format_socket_address(address);
  int system_errno = 0;
  for (const Endpoint& endpoint : endpoints) {
    Result<FileDescriptor> socket = connect_to_endpoint(endpoint, deadline);
    if (socket) return socket;
    if (socket.error().code == ErrorCode::kTimeout) {
      return make_error(ErrorCode::kTimeout, "{}: timeout={} expired", context,
                        format_duration(timeout));
    }
    system_errno = socket.error().system_errno;
  }
  Failure failure = convert_errno(system_errno, context);
  if (system_errno != EACCES) failure.value().code = ErrorCode::kUnavailable;
  return failure;
}

Status wait_for_descriptor(int descriptor, short events, Clock::time_point deadline) {
  while (true) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    const auto timeout_ms = std::clamp<std::int64_t>(remaining.count(), 0, INT_MAX);
    pollfd entry{.fd = descriptor, .events = events};
    const int ready_count = ::poll(&entry, 1, static_cast<int>(timeout_ms));
    if (ready_count > 0) return {};
    if (ready_count == 0) return make_error(ErrorCode::kTimeout, "the timeout expired");
    if (errno != EINTR) return make_system_error(errno, "poll(descriptor={})", descriptor);
  }
}

Status send_descriptors(int socket, std::span<const std::byte> payload,
                        std::span<const int> descriptors) {
  PAGEPOOL_CHECK(!payload.empty() && descriptors.size() <= kMaxDescriptorsPerMessage,
                 "payload_bytes={}, descriptor_count={}", payload.size(), descriptors.size());
  iovec segment{.iov_base = const_cast<std::byte*>(payload.data()), .iov_len = payload.size()};
  msghdr message{.msg_iov = &segment, .msg_iovlen = 1};
  ControlBuffer control{.bytes = {}};
  if (!descriptors.empty()) {
    message.msg_control = &control;
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    control.header.cmsg_level = SOL_SOCKET;
    control.header.cmsg_type = SCM_RIGHTS;
    control.header.cmsg_len = CMSG_LEN(descriptors.size_bytes());
    std::memcpy(control.bytes + CMSG_LEN(0), descriptors.data(), descriptors.size_bytes());
  }
  const ssize_t sent_bytes = TEMP_FAILURE_RETRY(::sendmsg(socket, &message, MSG_NOSIGNAL));
  if (sent_bytes < 0) {
    return make_system_error(errno, "sendmsg(descriptor_count={})", descriptors.size());
  }
  if (static_cast<std::size_t>(sent_bytes) != payload.size()) {
    return make_error(ErrorCode::kIo, "sendmsg sent {} of {} bytes", sent_bytes, payload.size());
  }
  return {};
}

Result<ReceivedMessage> receive_descriptors(int socket, std::span<std::byte> payload) {
  iovec segment{.iov_base = payload.data(), .iov_len = payload.size()};
  ControlBuffer control{.bytes = {}};
  msghdr message{.msg_iov = &segment,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = sizeof(control)};
  const ssize_t size_bytes = TEMP_FAILURE_RETRY(::recvmsg(socket, &message, MSG_CMSG_CLOEXEC));
  if (size_bytes < 0) return make_system_error(errno, "recvmsg(socket={})", socket);
  ReceivedMessage received{.size_bytes = static_cast<std::size_t>(size_bytes)};
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_RIGHTS) continue;
    for (std::size_t offset = 0; CMSG_LEN(offset) < header->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(header) + offset, sizeof(descriptor));
      received.descriptors.emplace_back(descriptor);
    }
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0) {
    return make_error(ErrorCode::kResourceExhausted,
                      "recvmsg dropped descriptors after descriptor_count={}; raise RLIMIT_NOFILE",
                      received.descriptors.size());
  }
  return received;
}

}  // namespace pagepool
