#pragma once

#include <cstdint>
#include <optional>

#include "replication/stream_context.h"

// A logged volume record cannot be withdrawn, and every later write waits until the standbys have
// applied it. So they allocate the space of a creation or extension before the primary logs it.
namespace pagepool {

// The primary's side of one session.
class PreallocationRequester {
 public:
  // Sends `request` unless it is the last one that was sent.
  void queue_request(PeerConnection& connection, const PreallocationRequest& request);
  Status handle_reply(PeerMessage message);
  // Returns nothing until the member has answered the request with `number`.
  [[nodiscard]] std::optional<Status> get_result(std::uint64_t number) const;

 private:
  std::uint64_t sent_number_ = 0;
  std::uint64_t answered_number_ = 0;
  Status result_;
};

// The standby's side. The checkpointer frees unused space once it is destroyed.
class PreallocationResponder {
 public:
  explicit PreallocationResponder(StreamContext& context) : context_(context) {}
  PreallocationResponder(const PreallocationResponder&) = delete;
  PreallocationResponder& operator=(const PreallocationResponder&) = delete;
  ~PreallocationResponder() { release_space(); }

  Status handle_request(PeerMessage message);
  void run_step(PeerConnection& connection);

 private:
  void release_space();

  StreamContext& context_;
  PreallocationRequest unsubmitted_request_;
  std::uint64_t submitted_number_ = 0;  // Until its reply is queued.
};

}  // namespace pagepool
