#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "platform/file_descriptor.h"

namespace pagepool {

// A Unix socket if `path` is set, otherwise the TCP endpoint `host`:`port`.
struct SocketAddress {
  std::string host;  // A name or a numeric address, in lower case and without brackets.
  std::uint16_t port = 0;
  std::string path;

  [[nodiscard]] bool is_unix() const { return !path.empty(); }
  bool operator==(const SocketAddress&) const = default;
};

// Parses HOST:PORT, [IPV6]:PORT or a socket path, which contains '/' or ends in ".sock".
Result<SocketAddress> parse_socket_address(std::string_view text);

// The inverse of parse_socket_address().
[[nodiscard]] std::string format_socket_address(const SocketAddress& address);

// Returns true for a Unix socket, and for a host that resolves to loopback addresses only.
Result<bool> is_loopback_address(const SocketAddress& address);

// Returns a listening, non-blocking, close-on-exec stream socket. A TCP socket has SO_REUSEADDR
// and TCP_NODELAY, which accepted sockets inherit. A Unix socket is created with mode 0600. It
// replaces a socket file on which nobody listens, and no other file.
Result<FileDescriptor> listen_on_address(const SocketAddress& address);

// Returns whether a TCP listener would keep `address` in use once `closed_listeners`, of which
// there must be one, are closed and `added_listeners` are opened. All have the same port.
Result<bool> has_conflicting_listener(const SocketAddress& address,
                                      std::span<const SocketAddress> closed_listeners,
                                      std::span<const SocketAddress> added_listeners);

// Returns the local port of a TCP socket, which the kernel chooses when the address has port 0.
Result<std::uint16_t> get_local_port(int socket);

// Returns HOST:PORT of the other end of a TCP socket, pid:PID for a Unix socket, or "?:0".
[[nodiscard]] std::string describe_peer(int socket);

// The kernel does not choose the TCP port of such a socket for another one, but a process that
// names the port can listen on it.
Result<FileDescriptor> bind_to_address(const SocketAddress& address);

// Returns a connected, non-blocking, close-on-exec stream socket, with TCP_NODELAY for TCP.
// Fails with kTimeout, kUnavailable or kPermissionDenied. `timeout` does not interrupt name
// resolution.
Result<FileDescriptor> connect_to_address(const SocketAddress& address, Duration timeout);

// Waits until poll(2) reports one of `events` or an error. Fails with kTimeout at `deadline`.
Status wait_for_descriptor(int descriptor, short events,
                           std::chrono::steady_clock::time_point deadline);

inline constexpr std::size_t kMaxDescriptorsPerMessage = 253;  // SCM_MAX_FD

// Sends `payload`, which must not be empty, and duplicates of `descriptors` with one sendmsg(2)
// on a Unix socket. If a non-blocking socket is full, the error has system_errno == EAGAIN.
Status send_descriptors(int socket, std::span<const std::byte> payload,
                        std::span<const int> descriptors);

struct ReceivedMessage {
  std::size_t size_bytes = 0;               // 0 if the peer closed the socket.
  std::vector<FileDescriptor> descriptors;  // Close-on-exec.
};

// Receives into `payload` with one recvmsg(2). If a non-blocking socket is empty, the error has
// system_errno == EAGAIN. Fails with kResourceExhausted if the kernel dropped descriptors.
Result<ReceivedMessage> receive_descriptors(int socket, std::span<std::byte> payload);

}  // namespace pagepool
