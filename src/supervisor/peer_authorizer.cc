#include "supervisor/peer_authorizer.h"

#include <sys/socket.h>
#include <unistd.h>

#include "base/log.h"
#include "platform/socket_owner.h"

namespace pagepool {
namespace {

constexpr Duration kMinDenialLogInterval = std::chrono::seconds(10);

}  // namespace

PeerAuthorizer::PeerAuthorizer(EventLoop& loop, std::optional<gid_t> group_id,
                               std::function<void(FileDescriptor)> on_authorized)
    : server_user_id_(::geteuid()), on_authorized_(std::move(on_authorized)) {
  if (!group_id) return;
  membership_.emplace(loop, *group_id, std::bind_front(&PeerAuthorizer::apply_membership, this));
}

void PeerAuthorizer::authorize_connection(FileDescriptor socket) {
  const Result<uid_t> user_id = find_peer_user_id(socket.get());
  if (!user_id) {
    if (user_id.error().code == ErrorCode::kNotFound) return;  // As after a TCP health check.
    return deny_connection(socket, "cannot identify the client's user: " + user_id.error().message);
  }
  if (*user_id == server_user_id_ || *user_id == 0) return on_authorized_(std::move(socket));
  if (membership_) return membership_->check_user(*user_id, std::move(socket));
  apply_membership(std::move(socket), *user_id, /*is_member=*/false);
}

std::size_t PeerAuthorizer::get_descriptor_count() const {
  return membership_ ? membership_->get_descriptor_count() : 0;
}

void PeerAuthorizer::apply_membership(FileDescriptor socket, uid_t user_id,
                                      const Result<bool>& is_member) {
  if (!is_member) {
    return deny_connection(socket, fmt::format("cannot look up the groups of uid {}: {}", user_id,
                                               is_member.error().message));
  }
  if (*is_member) return on_authorized_(std::move(socket));
  deny_connection(socket, fmt::format("uid {} is neither the server's user nor root, and the user "
                                      "database does not list it in --socket-group; add it to that "
                                      "group, or start the server with --password-file",
                                      user_id));
}

void PeerAuthorizer::deny_connection(const FileDescriptor& socket, const std::string& reason) {
  const std::string reply = fmt::format("-DENIED {}\r\n", reason);
  ::send(socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
  if (get_time() < next_log_time_) return;
  next_log_time_ = get_time() + kMinDenialLogInterval;
  log_warning("denied a connection: {}", reason);
}

}  // namespace pagepool
