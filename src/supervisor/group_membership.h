#pragma once

#include <sys/types.h>

#include <functional>
#include <unordered_map>
#include <vector>

#include "server/event_loop.h"

namespace pagepool {

// Finds out which users the user database lists in one group. A name service can block for minutes,
// so each lookup runs in a short-lived child with a timeout, and its result is cached briefly.
class GroupMembership {
 public:
  using Handler = std::function<void(FileDescriptor socket, uid_t, const Result<bool>& is_member)>;

  GroupMembership(EventLoop& loop, gid_t group_id, Handler handler);

  // Holds `socket` until the result for `user_id` is known, and passes both to the handler.
  void check_user(uid_t user_id, FileDescriptor socket);

  [[nodiscard]] std::size_t get_descriptor_count() const;
  [[nodiscard]] bool has_waiting_sockets() const {
    return get_descriptor_count() > lookups_.size();
  }

 private:
  struct Lookup {
    TimePoint expiry_time;
    Result<bool> is_member = false;
    FileDescriptor result_socket;  // Valid while the child runs.
    EventLoop::Watch watch;
    std::vector<FileDescriptor> waiting_sockets;
  };

  Status start_lookup(uid_t user_id);
  void finish_lookup(uid_t user_id);

  EventLoop& loop_;
  gid_t group_id_;
  Handler handler_;
  std::unordered_map<uid_t, Lookup> lookups_;
};

}  // namespace pagepool
