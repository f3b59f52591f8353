#include "supervisor/listeners.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>

#include "platform/clock.h"
#include "platform/socket_owner.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

// A supervisor that was just killed needs a moment to exit and close its sockets.
constexpr Duration kBusyAddressTimeout = std::chrono::seconds(1);
constexpr int kKeepaliveIdleSeconds = 300;

Result<FileDescriptor> listen_when_free(const SocketAddress& address, std::string_view option) {
  const TimePoint deadline = get_time() + kBusyAddressTimeout;
  while (true) {
    Result<FileDescriptor> socket = listen_on_address(address);
    if (socket || socket.error().system_errno != EADDRINUSE) return socket;
    if (get_time() >= deadline) {
      return make_error(socket.error().code, "{}; stop the program that uses it, or change {}",
                        socket.error().message, option);
    }
    sleep_for(std::chrono::milliseconds(5));
  }
}

// Accepted sockets inherit the keepalive, which ends the connections of a host that has vanished.
Result<FileDescriptor> listen_on_tcp(const SocketAddress& address, std::string_view option) {
  PAGEPOOL_ASSIGN(FileDescriptor socket, listen_when_free(address, option));
  const int is_enabled = 1;
  if (::setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(int)) != 0 ||
      ::setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, &kKeepaliveIdleSeconds, sizeof(int)) !=
          0) {
    return make_system_error(errno, "cannot enable TCP keepalive for {}", option);
  }
  return socket;
}

Status check_peer_identification(const FileDescriptor& listener) {
  const Status status = check_socket_owner_support(listener.get());
  if (status) return {};
  return make_error(status.error().code,
                    "--listen without a password cannot identify a client's user: {}; add "
                    "--password-file, or use --listen none",
                    status.error().message);
}

std::filesystem::path resolve_path(const std::string& path) {
  std::error_code error;
  return std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
}

bool is_socket_in_data_directory(const ServerOptions& options) {
  return resolve_path(options.socket_path).parent_path() ==
         resolve_path(options.instance.paths.get_socket_path()).parent_path();
}

}  // namespace

Status Listeners::open_outside_data_directory(const ServerOptions& options) {
  if (!options.listen_address.host.empty()) {
    PAGEPOOL_ASSIGN(tcp_socket, listen_on_tcp(options.listen_address, "--listen"));
    if (!options.passwords.is_any_set()) PAGEPOOL_TRY(check_peer_identification(tcp_socket));
  }
  if (!options.metrics_address.host.empty()) {
    PAGEPOOL_ASSIGN(metrics_socket, listen_on_tcp(options.metrics_address, "--metrics-listen"));
  }
  if (!options.tls_address.host.empty()) {
    PAGEPOOL_ASSIGN(tls_socket, listen_on_tcp(options.tls_address, "--tls-listen"));
    PAGEPOOL_ASSIGN(tls_proxy_sockets, create_socket_pair(SOCK_SEQPACKET));
  }
  if (options.socket_path.empty() || is_socket_in_data_directory(options)) return {};
  return open_unix_socket(options.instance.paths, options.socket_path, options.socket_group_id);
}

Status Listeners::open_inside_data_directory(const ServerOptions& options) {
  const std::string default_path = options.instance.paths.get_socket_path();
  if (!options.socket_path.empty() && unix_sockets.empty()) {
    PAGEPOOL_TRY(
        open_unix_socket(options.instance.paths, options.socket_path, options.socket_group_id));
    if (resolve_path(options.socket_path) == resolve_path(default_path)) return {};
  }
  return open_unix_socket(options.instance.paths, default_path, /*group_id=*/std::nullopt);
}

Status Listeners::open_unix_socket(const DataPaths& paths, const std::string& path,
                                   std::optional<std::uint32_t> group_id) {
  PAGEPOOL_ASSIGN(unix_sockets.emplace_back(), run_with_reserve(paths, [&] {
                    return listen_when_free({.path = path}, "--socket-path");
                  }));
  PAGEPOOL_ASSIGN(PinnedPath file, PinnedPath::pin_file(path));
  socket_files.push_back(std::move(file));
  if (group_id && (::chown(path.c_str(), -1, *group_id) != 0 || ::chmod(path.c_str(), 0660) != 0)) {
    return make_system_error(
        errno,
        "cannot give --socket-group {}, of which the server's user must be a member, access to {}",
        *group_id, path);
  }
  return {};
}

void Listeners::close_sockets() {
  // The files go first: once a socket is closed, the next server may replace its file.
  for (const PinnedPath& file : socket_files) std::ignore = remove_file(file.get_path());
  socket_files.clear();
  unix_sockets.clear();
  tcp_socket.reset();
  metrics_socket.reset();
  tls_socket.reset();
}

}  // namespace pagepool
