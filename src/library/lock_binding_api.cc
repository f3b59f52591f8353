// What the functions for locks need from a handle and its server.

#include <bit>

#include "access/write_fence.h"
#include "library/api_call.h"

namespace pagepool::library {
namespace {

SegmentIdentity load_lock_table(const Session& session) {
  return session.get_shared_state().header->lock_table.load();
}

// The supervisor creates the table before it answers. The slot of that attach is never joined.
Status request_lock_table(const Session& session, const AttachTarget& target) {
  constexpr Duration kRetryInterval = std::chrono::milliseconds(10);
  const TimePoint deadline = get_time() + target.restart_timeout;
  for (;; sleep_for(kRetryInterval)) {
    const auto connection =
        request_attach(target.socket_path, std::max(deadline - get_time(), kReplyTimeout),
                       target.call_limit, /*needs_lock_table=*/true);
    if (load_lock_table(session) != SegmentIdentity()) return {};
    if (target.call_limit.has_ended()) return target.call_limit.make_failure();
    if (connection) return target.make_other_instance_error();
    // A server that stops closes its sockets before it ends.
    Error error = target.classify_attach_error(connection.error());
    if (error.code != ErrorCode::kUnavailable || !session.is_server_alive() ||
        get_time() >= deadline) {
      return Failure(std::move(error));
    }
  }
}

}  // namespace
}  // namespace pagepool::library

using namespace pagepool;
using namespace pagepool::library;

int api::get_lock_table(pagepool_handle* handle, uint64_t* table_id) {
  return call_session(handle, [=](const Session& session) -> Status {
    if (load_lock_table(session) == SegmentIdentity())
      PAGEPOOL_TRY(request_lock_table(session, handle->get_target()));
    *table_id = std::bit_cast<std::uint64_t>(load_lock_table(session));
    return {};
  });
}

int api::bind_lock_table(pagepool_handle* handle, uint64_t table_id, uint64_t lock_epoch,
                         int check) {
  return call_attachment(handle, [=](Attachment& attachment) -> Status {
    AttachTarget& target = handle->get_target();
    PAGEPOOL_ASSIGN(Session* const session, attachment.get_live_session());
    if (load_lock_table(*session) != std::bit_cast<SegmentIdentity>(table_id)) {
      return make_error(ErrorCode::kProtocol,
                        "the server at {} is not the one that has this owner's locks, or is a "
                        "restored copy; close the lock owner",
                        target.socket_path);
    }
    if (target.lock_epoch == kAnyLockEpoch || lock_epoch < target.lock_epoch) {
      target.lock_epoch = lock_epoch;
      session->set_lock_epoch(lock_epoch);
    }
    if (check == static_cast<int>(LockCheck::kLive)) return {};
    if (check == static_cast<int>(LockCheck::kFence)) PAGEPOOL_TRY(attachment.wait_for_writes());
    return query_serving_session(attachment, [](const Session& serving_session) {
      return check_requests_are_decided(serving_session.get_shared_state());
    });
  });
}

int api::has_unfinished_writes(pagepool_handle* handle) {
  bool has_writes = false;
  const int result = call_attachment(handle, [&](const Attachment& attachment) {
    has_writes = attachment.has_unfinished_writes();
    return Status();
  });
  return result != PAGEPOOL_OK ? result : static_cast<int>(has_writes);
}

int api::repeat_step(pagepool_handle* handle, int (*run_step)(void*), void* context) {
  return call_attachment(handle, [=](const Attachment& attachment) -> Status {
    while (run_step(context) == 0) {
      if (attachment.get_call_limit().has_ended())
        return attachment.get_call_limit().make_failure();
    }
    return {};
  });
}
