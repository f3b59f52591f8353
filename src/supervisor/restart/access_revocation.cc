#include "supervisor/restart/access_revocation.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/log.h"
#include "platform/socket_owner.h"

namespace pagepool {
namespace {

bool is_unix_socket(int socket) {
  int domain = 0;
  socklen_t size_bytes = sizeof(domain);
  return ::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size_bytes) == 0 &&
         domain == AF_UNIX;
}

bool is_peer_root_or_server_user(int socket) {
  ucred peer{.uid = UINT32_MAX};
  socklen_t size_bytes = sizeof(peer);
  if (is_unix_socket(socket)) {
    ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes);
  } else {
    peer.uid = find_peer_user_id(socket).value_or(peer.uid);
  }
  return peer.uid == 0 || peer.uid == ::geteuid();
}

bool is_connection_revoked(const SavedConnection& connection, const Passwords& previous_passwords,
                           const Passwords& passwords, bool is_group_revoked) {
  if (connection.initial_access_level == AccessLevel::kFull) {
    return (passwords.is_any_set() && !is_unix_socket(connection.descriptor)) ||
           (is_group_revoked && !is_peer_root_or_server_user(connection.descriptor));
  }
  return (connection.access_level == AccessLevel::kFull &&
          previous_passwords.full != passwords.full) ||
         (connection.access_level == AccessLevel::kControl &&
          previous_passwords.control != passwords.control);
}

}  // namespace

std::vector<std::string> list_previous_peer_passwords(const Handover& handover,
                                                      const ServerOptions& options) {
  if (options.group.name.empty()) return {};
  // Each can cost a connection attempt.
  constexpr std::size_t kMaxPasswordCount = 4;
  std::vector<std::string> passwords = handover.previous_peer_passwords;
  passwords.insert(passwords.begin(), handover.passwords.full);
  std::erase(passwords, options.passwords.full);
  if (passwords.size() > kMaxPasswordCount) passwords.resize(kMaxPasswordCount);
  return passwords;
}

bool is_socket_group_revoked(const Handover& handover, const ServerOptions& options) {
  const auto admits_other_group = [&](const std::string& path) {
    const Result<FileAttributes> file = get_file_attributes(path);
    return file && (file->mode & S_IRWXG) != 0 && file->group_id != options.socket_group_id;
  };
  return admits_other_group(options.instance.paths.get_volume_directory()) ||
         std::ranges::any_of(handover.listeners, admits_other_group, &SavedListener::address);
}

void revoke_connections(Handover& handover, const ServerOptions& options,
                        const Listeners& listeners, bool is_group_revoked) {
  std::vector<FileDescriptor> revoked_sockets;
  for (SavedConnection& connection : handover.connections) {
    if (!is_connection_revoked(connection, handover.passwords, options.passwords, is_group_revoked))
      continue;
    connection.initial_access_level = connection.access_level = AccessLevel::kNone;
    // See run_pool_restart(). Its caller gets the outcome, and then has to authenticate.
    const bool awaits_outcome = connection.step_index == 1 && connection.writes.empty() &&
                                connection.operand == handover.restart_number;
    if (!awaits_outcome) revoked_sockets.emplace_back(std::exchange(connection.descriptor, -1));
  }
  std::erase_if(handover.connections,
                [](const SavedConnection& connection) { return connection.descriptor < 0; });

  if (is_group_revoked) {
    // The mode of a socket's file applies when a client connects, not when it is accepted.
    for (const FileDescriptor& listener : listeners.unix_sockets) {
      while (handover.silent_descriptors.emplace_back(
                 ::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)) >= 0) {
      }
    }
    for (int& descriptor : handover.silent_descriptors) {
      if (descriptor >= 0 && !is_peer_root_or_server_user(descriptor))
        revoked_sockets.emplace_back(std::exchange(descriptor, -1));
    }
    std::erase(handover.silent_descriptors, -1);
  }
  if (revoked_sockets.empty()) return;
  log_info("closed {} connections whose password or --socket-group has changed",
           revoked_sockets.size());
}

}  // namespace pagepool
