#include "platform/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "platform/file_descriptor.h"
#include "platform/kernel_files.h"

namespace pagepool {
namespace {

// A lookup on this interface finds sockets that are bound to it, and unbound ones.
constexpr int kLoopbackInterfaceIndex = 1;

union TcpEndpoint {
  sockaddr_in6 ipv6{};
  sockaddr_in ipv4;
  sockaddr generic;
};

// `get_name` is getsockname or getpeername.
Result<TcpEndpoint> get_tcp_endpoint(int socket, int (*get_name)(int, sockaddr*, socklen_t*)) {
  TcpEndpoint endpoint;
  socklen_t size_bytes = sizeof(endpoint);
  if (get_name(socket, &endpoint.generic, &size_bytes) == 0) return endpoint;
  return make_error(ErrorCode::kNotFound, "the connection was reset");
}

void copy_tcp_endpoint(const TcpEndpoint& endpoint, __be32* address, __be16& port) {
  if (endpoint.generic.sa_family == AF_INET6) {
    std::memcpy(address, &endpoint.ipv6.sin6_addr, sizeof(in6_addr));
    port = endpoint.ipv6.sin6_port;
  } else {
    *address = endpoint.ipv4.sin_addr.s_addr;
    port = endpoint.ipv4.sin_port;
  }
}

struct SocketDescription {
  inet_diag_msg message;
  nlattr first_attribute;
  std::uint8_t shutdown_mask;  // If that attribute is INET_DIAG_SHUTDOWN.
};

// Describes the socket that would receive a packet from `remote` to `local`; see sock_diag(7).
Result<SocketDescription> query_tcp_socket(const TcpEndpoint& local, const TcpEndpoint& remote) {
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!netlink.is_valid()) return make_system_error(errno, "cannot open a sock_diag socket");
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {.nlmsg_len = sizeof(request),
                    .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                    .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = local.generic.sa_family;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id = {.idiag_if = kLoopbackInterfaceIndex,
        .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  copy_tcp_endpoint(local, id.idiag_src, id.idiag_sport);
  copy_tcp_endpoint(remote, id.idiag_dst, id.idiag_dport);
  struct {
    nlmsghdr header;
    union {
      SocketDescription description;
      nlmsgerr failure;
    };
  } reply{};
  // The kernel queues the reply during send().
  if (::send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      ::recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    return make_system_error(errno, "sock_diag");
  }
  if (reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY) return reply.description;
  return make_system_error(-reply.failure.error, "sock_diag");
}

// The kernel reports each user that the user namespace does not map as kernel.overflowuid.
bool is_own_user_id_ambiguous() {
  const bool are_all_users_mapped =
      read_optional_file("/proc/self/uid_map").ends_with(" 4294967295\n");
  return !are_all_users_mapped && read_number("/proc/sys/kernel/overflowuid") == ::geteuid();
}

Result<SocketDescription> find_open_peer(int socket) {
  PAGEPOOL_ASSIGN(const TcpEndpoint server, get_tcp_endpoint(socket, ::getsockname));
  PAGEPOOL_ASSIGN(const TcpEndpoint client, get_tcp_endpoint(socket, ::getpeername));
  PAGEPOOL_ASSIGN(const SocketDescription peer, query_tcp_socket(client, server));
  // After a reset, another user's socket can have the client's port.
  PAGEPOOL_TRY(get_tcp_endpoint(socket, ::getpeername));
  // The kernel reports a closed socket, which has no inode, as root's. If no connection matches,
  // it reports a listener on the client's port, which has no remote port.
  if (peer.message.idiag_inode == 0 || peer.message.id.idiag_dport == 0) {
    return make_error(ErrorCode::kNotFound, "the client has closed its socket");
  }
  return peer;
}

}  // namespace

Result<uid_t> find_peer_user_id(int socket) {
  PAGEPOOL_ASSIGN(const SocketDescription peer, find_open_peer(socket));
  return peer.message.idiag_uid;
}

bool is_local_peer_receiving(int socket) {
  constexpr std::uint8_t kReceiveShutdownBit = 1;
  const Result<SocketDescription> peer = find_open_peer(socket);
  return peer && peer->first_attribute.nla_type == INET_DIAG_SHUTDOWN &&
         (peer->shutdown_mask & kReceiveShutdownBit) == 0;
}

Status check_socket_owner_support(int listener) {
  PAGEPOOL_ASSIGN(const TcpEndpoint local, get_tcp_endpoint(listener, ::getsockname));
  if (const auto description = query_tcp_socket(local, /*remote=*/{}); !description) {
    return make_error(description.error().code, "{} (it needs AF_NETLINK and CONFIG_INET_DIAG)",
                      description.error().message);
  }
  if (!is_own_user_id_ambiguous()) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "uid {} also stands for every user outside this user namespace", ::geteuid());
}

}  // namespace pagepool
