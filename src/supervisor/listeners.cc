#include "supervisor/listeners.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>

#include "platform/clock.h"
#include "platform/memory_file.h"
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

std::string format_listener_address(const SocketAddress& address) {
  return address.is_unix() ? resolve_path(address.path).string() : format_socket_address(address);
}

std::vector<SocketAddress> list_addresses(const ServerOptions& options) {
  std::vector<SocketAddress> addresses = {options.listen_address,
                                          options.metrics_address,
                                          options.tls_address,
                                          {.path = options.socket_path},
                                          {.path = options.instance.paths.get_socket_path()}};
  if (resolve_path(options.socket_path) == resolve_path(addresses.back().path))
    addresses.pop_back();
  std::erase(addresses, SocketAddress());
  return addresses;
}

// Whoever owns the directory could have replaced the socket by a link.
Result<File> open_socket_file(const std::string& path) {
  File file(FileDescriptor(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)), path);
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
  if (S_ISSOCK(attributes.mode) && attributes.link_count == 1) return file;
  return make_error(ErrorCode::kIo,
                    "cannot change the group of socket {}: it is a link or has one; remove that",
                    path);
}

std::string get_opened_path(const File& file) {
  return fmt::format("/proc/self/fd/{}", file.get_descriptor());
}

// The sticky bit tells attached processes that nobody answers the socket yet.
Status set_starting_flag(const File& socket_file, bool is_starting) {
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(socket_file));
  const mode_t mode = (attributes.mode & ACCESSPERMS) | (is_starting ? S_ISVTX : 0);
  if (::chmod(get_opened_path(socket_file).c_str(), mode) == 0) return {};
  return make_system_error(errno, "cannot set the mode of socket {}", socket_file.get_path());
}

// Returns the file of a socket unless it already has the group and mode for `group_id`.
Result<std::optional<File>> open_outdated_socket_file(const std::string& path,
                                                      std::optional<std::uint32_t> group_id) {
  PAGEPOOL_ASSIGN(const FileAttributes target, get_file_attributes(path));
  const bool admits_group = (target.mode & S_IRWXG) != 0;
  if (admits_group ? group_id == target.group_id : !group_id) return std::nullopt;
  PAGEPOOL_ASSIGN(File file, open_socket_file(path));
  return file;
}

// Without `group_id`, revokes the access that the previous start granted to an inherited socket.
Status set_socket_group(const std::string& path, std::optional<std::uint32_t> group_id) {
  PAGEPOOL_ASSIGN(const std::optional<File> file, open_outdated_socket_file(path, group_id));
  if (!file) return {};
  const std::string opened_path = get_opened_path(*file);
  if (group_id && ::chown(opened_path.c_str(), -1, *group_id) != 0) {
    return make_system_error(
        errno,
        "cannot give --socket-group {}, of which the server's user must be a member, access to {}",
        *group_id, path);
  }
  if (::chmod(opened_path.c_str(), group_id ? 0660 : 0600) != 0)
    return make_system_error(errno, "cannot set the mode of socket {}", path);
  return {};
}

// A Unix socket whose file was removed is created again.
bool can_inherit_listener(const SavedListener& listener, const SocketAddress& address) {
  std::error_code error;
  return listener.address == format_listener_address(address) &&
         (!address.is_unix() || std::filesystem::is_socket(address.path, error));
}

// The `unused_listeners` will be closed, but their ports cannot be bound before that, so only the
// host is. `added_listeners` are the new addresses before this one.
Result<FileDescriptor> probe_address(SocketAddress address,
                                     std::span<const SavedListener> unused_listeners,
                                     std::vector<SocketAddress> added_listeners) {
  const auto has_other_port = [&](const SocketAddress& other) {
    return other.port == 0 || other.port != address.port;
  };
  std::vector<SocketAddress> closed_listeners;
  for (const SavedListener& listener : unused_listeners) {
    const Result<SocketAddress> closed = parse_socket_address(listener.address);
    if (closed && !has_other_port(*closed)) closed_listeners.push_back(*closed);
  }
  if (closed_listeners.empty()) return listen_on_address(address);
  std::erase_if(added_listeners, has_other_port);
  PAGEPOOL_ASSIGN(const bool is_in_use,
                  has_conflicting_listener(address, closed_listeners, added_listeners));
  if (is_in_use)
    return make_system_error(EADDRINUSE, "cannot listen on {}", format_socket_address(address));
  address.port = 0;
  return listen_on_address(address);
}

}  // namespace

Status check_new_listeners(const ServerOptions& options,
                           std::span<const SavedListener> running_listeners) {
  std::vector<SavedListener> unused_listeners(running_listeners.begin(), running_listeners.end());
  std::vector<SocketAddress> new_addresses = list_addresses(options);
  std::erase_if(new_addresses, [&](const SocketAddress& address) {
    return std::erase_if(unused_listeners, [&](const SavedListener& listener) {
             return can_inherit_listener(listener, address);
           }) != 0;
  });
  std::vector<FileDescriptor> sockets;
  std::vector<SocketAddress> added_listeners;
  for (const SocketAddress& address : new_addresses) {
    PAGEPOOL_ASSIGN(sockets.emplace_back(),
                    probe_address(address, unused_listeners, added_listeners));
    added_listeners.push_back(address);
    if (address.is_unix()) PAGEPOOL_TRY(remove_file(address.path));
  }
  if (!options.listen_address.host.empty() && !options.passwords.is_any_set()) {
    PAGEPOOL_ASSIGN(const FileDescriptor socket, listen_on_address({options.listen_address.host}));
    PAGEPOOL_TRY(check_peer_identification(socket));
  }
  if (get_file_attributes(options.socket_path))
    PAGEPOOL_TRY(open_outdated_socket_file(options.socket_path, options.socket_group_id));
  PAGEPOOL_ASSIGN(const FileDescriptor file, create_memory_file("group-check"));
  if (!options.socket_group_id || ::fchown(file.get(), -1, *options.socket_group_id) == 0)
    return {};
  return make_system_error(errno, "the server's user must be a member of --socket-group {}",
                           *options.socket_group_id);
}

void Listeners::inherit_sockets(const Handover& handover, const ServerOptions& options) {
  for (const SavedListener& listener : handover.listeners) {
    FileDescriptor socket(listener.descriptor);
    if (std::ranges::any_of(list_addresses(options),
                            std::bind_front(can_inherit_listener, listener))) {
      inherited_sockets_.emplace(listener.address, std::move(socket));
      continue;
    }
    ::shutdown(socket.get(), SHUT_RDWR);  // A retiring process may still have a duplicate.
    std::error_code error;
    if (std::filesystem::is_socket(listener.address, error))
      std::ignore = remove_file(listener.address);
  }
  tls_proxy_sockets = {FileDescriptor(handover.tls_supervisor_descriptor),
                       FileDescriptor(handover.tls_proxy_descriptor)};
}

Result<FileDescriptor> Listeners::open_socket(const SocketAddress& address,
                                              std::string_view option) {
  const std::string text = format_listener_address(address);
  FileDescriptor socket;
  if (inherited_sockets_.contains(text)) {
    socket = std::move(inherited_sockets_.extract(inherited_sockets_.lower_bound(text)).mapped());
  } else {
    PAGEPOOL_ASSIGN(socket,
                    (address.is_unix() ? listen_when_free : listen_on_tcp)(address, option));
  }
  open_listeners.push_back({text, socket.get()});
  return socket;
}

Status Listeners::open_outside_data_directory(const ServerOptions& options) {
  if (!options.listen_address.host.empty()) {
    PAGEPOOL_ASSIGN(tcp_socket, open_socket(options.listen_address, "--listen"));
    if (!options.passwords.is_any_set()) PAGEPOOL_TRY(check_peer_identification(tcp_socket));
  }
  if (!options.metrics_address.host.empty()) {
    PAGEPOOL_ASSIGN(metrics_socket, open_socket(options.metrics_address, "--metrics-listen"));
  }
  if (!options.tls_address.host.empty()) {
    PAGEPOOL_ASSIGN(tls_socket, open_socket(options.tls_address, "--tls-listen"));
    if (!tls_proxy_sockets.local_end.is_valid()) {
      PAGEPOOL_ASSIGN(tls_proxy_sockets, create_socket_pair(SOCK_SEQPACKET));
    }
  }
  PAGEPOOL_ASSIGN(retirement_sockets, create_socket_pair(SOCK_STREAM));
  if (options.socket_path.empty() || is_socket_in_data_directory(options)) return {};
  PAGEPOOL_TRY(
      open_unix_socket(options.instance.paths, options.socket_path, options.socket_group_id));
  if (options.instance.is_restart) return {};
  if (auto file = open_socket_file(options.socket_path); file && set_starting_flag(*file, true))
    starting_socket_file_ = std::move(*file);
  return {};
}

Status Listeners::open_inside_data_directory(const ServerOptions& options) {
  if (starting_socket_file_) PAGEPOOL_TRY(set_starting_flag(*starting_socket_file_, false));
  starting_socket_file_.reset();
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
                    return open_socket({.path = path}, "--socket-path");
                  }));
  PAGEPOOL_ASSIGN(PinnedPath file, PinnedPath::pin_file(path));
  socket_files.push_back(std::move(file));
  return set_socket_group(path, group_id);
}

std::vector<SavedListener> Listeners::list_saved_listeners() const {
  std::vector<SavedListener> listeners = open_listeners;
  for (const PinnedPath& file : socket_files) {
    const Result<FileAttributes> actual = get_file_attributes(file.get_path());
    if (!actual || actual->is_same_file(file.get_attributes())) continue;
    const std::string address = format_listener_address({.path = file.get_path()});
    for (SavedListener& listener : listeners) {
      if (listener.address == address) listener.address.clear();
    }
  }
  return listeners;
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
