#pragma once

#include <optional>

#include "supervisor/group_membership.h"

namespace pagepool {

// Decides by the client's user whether a loopback connection without a password is served. It
// accepts the server's user, root and the members of `group_id`, and sends the others an error.
class PeerAuthorizer {
 public:
  PeerAuthorizer(EventLoop& loop, std::optional<gid_t> group_id,
                 std::function<void(FileDescriptor)> on_authorized);
  PeerAuthorizer(const PeerAuthorizer&) = delete;
  PeerAuthorizer& operator=(const PeerAuthorizer&) = delete;

  void authorize_connection(FileDescriptor socket);

  // Returns the number of descriptors that undecided connections occupy.
  [[nodiscard]] std::size_t get_descriptor_count() const;
  [[nodiscard]] bool has_undecided_connections() const {
    return membership_ && membership_->has_waiting_sockets();
  }

 private:
  void apply_membership(FileDescriptor socket, uid_t user_id, const Result<bool>& is_member);
  void deny_connection(const FileDescriptor& socket, const std::string& reason);

  uid_t server_user_id_;
  std::function<void(FileDescriptor)> on_authorized_;
  std::optional<GroupMembership> membership_;
  TimePoint next_log_time_;
};

}  // namespace pagepool
