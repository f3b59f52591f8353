#pragma once

#include <cstdint>

#include "platform/clock.h"
#include "server/commands/request.h"
#include "server/worker/batch_timer.h"
#include "server/worker/connection_stream.h"
#include "server/worker/lookahead.h"

namespace pagepool {

inline constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(500);
// A timeout counts calls of run_maintenance(), so a pause of the server uses none of it.
inline constexpr Duration kAuthenticationTimeout = std::chrono::seconds(5);
// For a client that reads no reply while its input is at the limit, that holds memory while the
// BufferBudget is exhausted, or that keeps its socket open after the server's last byte.
inline constexpr Duration kBlockedClientTimeout = std::chrono::seconds(10);

// The state machine of one client connection. No call blocks. The object may be dropped at any
// instruction, and a new one for the same channel continues where it stopped.
class ClientConnection {
 public:
  // Makes `slot_index` the channel's owner. `socket` must outlive the object.
  ClientConnection(CommandEnvironment& environment, SlotIndex slot_index,
                   ChannelIndex channel_index, int socket);
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;

  // Inside a step: receives once, runs a bounded number of requests and sends once.
  void run_batch();

  // Call it when the socket can transfer nothing further. The unanswered requests are dropped.
  void handle_disconnection();

  // Whether another batch would make progress without any event.
  [[nodiscard]] bool is_runnable() const;
  // Whether the first request waits for a read, frames, the channel or the next poll.
  [[nodiscard]] bool is_waiting() const {
    return status_ != CommandStatus::kComplete && status_ != CommandStatus::kYielding &&
           status_ != CommandStatus::kWaitingForOutputSpace;
  }
  [[nodiscard]] CommandStatus get_status() const { return status_; }
  // Whether the first request no longer has to wait.
  [[nodiscard]] bool can_resume(bool is_poll_due) const;
  [[nodiscard]] bool is_closed() const { return record_.is_closed.load(); }

  // While needs_maintenance(), call run_maintenance() and then run_batch() once per
  // kMaintenanceInterval. It applies the timeouts and frees unused memory.
  [[nodiscard]] bool needs_maintenance() const;
  void run_maintenance();

  [[nodiscard]] ConnectionStream& get_stream() { return stream_; }

 private:
  [[nodiscard]] bool has_channel_result() const;
  // Whether progress may need the client to read its replies.
  [[nodiscard]] bool is_waiting_for_reader() const {
    return stream_.is_output_blocked() ||
           (status_ == CommandStatus::kPolling && context_.late_request.is_waiting);
  }
  [[nodiscard]] bool is_spilling() const;
  [[nodiscard]] bool has_authentication_timeout() const {
    return state_.access_level == AccessLevel::kNone || record_.is_member_only.load();
  }
  [[nodiscard]] std::uint32_t get_receive_limit() const;
  void receive_requests();
  [[nodiscard]] Request make_request(const ParsedRequest& parsed);
  // Returns false if no further request can run now.
  bool run_first_request();
  CommandStatus execute_request(Request& request, std::uint32_t fault_count);
  CommandStatus reject_faulted_request(Request& request);
  void start_closing();
  void advance_closing();
  void mark_closed();
  void release_buffer_permit();
  void apply_memory_timeout();

  CommandEnvironment& environment_;
  ChannelIndex channel_index_;
  ConnectionRecord& record_;
  const Channel& channel_;
  ConnectionStream stream_;
  ConnectionState& state_;
  RequestProgress parse_progress_;
  Lookahead lookahead_;
  ReadClient read_client_;
  ConnectionContext context_;
  CommandStatus status_ = CommandStatus::kComplete;  // Of the last request that ran.
  bool needs_input_ = false;                         // The input holds no complete request.
  bool is_output_shut_down_ = false;
  bool has_sent_output_ = false;  // Since the last maintenance.
  Duration unauthenticated_time_{};
  Duration blocked_time_{};
  // How long the current request or transaction has held memory while it waited for the client.
  Duration memory_hold_time_{};

  BatchTimer batch_timer_;
};

}  // namespace pagepool
