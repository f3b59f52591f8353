#include "supervisor/group_membership.h"

#include <grp.h>
#include <pwd.h>

#include <algorithm>
#include <climits>

#include "server/socket_pair.h"
#include "supervisor/fork_process.h"
#include "supervisor/signals.h"

namespace pagepool {
namespace {

constexpr std::chrono::seconds kGroupLookupTimeout(5);
constexpr Duration kGroupCacheLifetime = std::chrono::seconds(2);
constexpr std::ptrdiff_t kMaxRunningGroupLookupCount = 64;

bool is_group_member(uid_t user_id, gid_t group_id) {
  const passwd* user = ::getpwuid(user_id);
  if (user == nullptr) return false;
  int group_count = NGROUPS_MAX;
  std::vector<gid_t> group_ids(group_count);
  if (::getgrouplist(user->pw_name, user->pw_gid, group_ids.data(), &group_count) < 0) return false;
  group_ids.resize(group_count);
  return std::ranges::find(group_ids, group_id) != group_ids.end();
}

}  // namespace

GroupMembership::GroupMembership(EventLoop& loop, gid_t group_id, Handler handler)
    : loop_(loop), group_id_(group_id), handler_(std::move(handler)) {}

void GroupMembership::check_user(uid_t user_id, FileDescriptor socket) {
  std::erase_if(lookups_,
                [now = get_time()](const auto& entry) { return entry.second.expiry_time <= now; });
  if (!lookups_.contains(user_id)) {
    const Status status = start_lookup(user_id);
    if (!status) return handler_(std::move(socket), user_id, Failure(status.error()));
  }
  Lookup& lookup = lookups_.at(user_id);
  if (lookup.result_socket.is_valid()) return lookup.waiting_sockets.push_back(std::move(socket));
  handler_(std::move(socket), user_id, lookup.is_member);
}

std::size_t GroupMembership::get_descriptor_count() const {
  std::size_t descriptor_count = lookups_.size();
  for (const auto& [user_id, lookup] : lookups_) descriptor_count += lookup.waiting_sockets.size();
  return descriptor_count;
}

Status GroupMembership::start_lookup(uid_t user_id) {
  const auto is_running = [](const auto& entry) { return entry.second.result_socket.is_valid(); };
  if (std::ranges::count_if(lookups_, is_running) >= kMaxRunningGroupLookupCount) {
    return make_error(ErrorCode::kBusy, "{} lookups are already waiting for the name service",
                      kMaxRunningGroupLookupCount);
  }
  PAGEPOOL_ASSIGN(SocketPair sockets, create_socket_pair(SOCK_SEQPACKET));
  // A running lookup expires only if its child was stopped.
  Lookup lookup{.expiry_time = get_time() + 2 * kGroupLookupTimeout,
                .result_socket = std::move(sockets.local_end)};
  PAGEPOOL_ASSIGN(lookup.watch, loop_.watch_descriptor(lookup.result_socket.get(), [this, user_id] {
    finish_lookup(user_id);
  }));
  const auto send_result = [&]() -> Status {
    terminate_process_after(kGroupLookupTimeout);
    const bool is_member = is_group_member(user_id, group_id_);
    ::send(sockets.remote_end.get(), &is_member, sizeof(is_member), MSG_NOSIGNAL);
    return {};
  };
  PAGEPOOL_TRY(fork_process({"group_lookup", {sockets.remote_end.get()}, send_result},
                            /*log_descriptor=*/-1));
  lookups_.emplace(user_id, std::move(lookup));
  return {};
}

void GroupMembership::finish_lookup(uid_t user_id) {
  Lookup& lookup = lookups_.at(user_id);
  if (bool is_member = false;
      ::recv(lookup.result_socket.get(), &is_member, sizeof(is_member), 0) > 0) {
    lookup.is_member = is_member;
  } else {
    lookup.is_member = make_error(ErrorCode::kTimeout, "the name service did not answer in {} s",
                                  kGroupLookupTimeout.count());
  }
  lookup.watch.cancel();
  lookup.result_socket.reset();
  lookup.expiry_time = get_time() + kGroupCacheLifetime;
  for (FileDescriptor& socket : std::exchange(lookup.waiting_sockets, {})) {
    handler_(std::move(socket), user_id, lookup.is_member);
  }
}

}  // namespace pagepool
