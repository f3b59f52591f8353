#include "server/worker/client_connection.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "registry/channels.h"
#include "server/commands/commands.h"
#include "server/commands/late_write.h"
#include "server/worker/fault_attribution.h"

namespace pagepool {
namespace {

constexpr int kMaxBatchRequestCount = 256;
constexpr std::uint32_t kMaxFaultCount = 2;
// The input that is buffered behind the first request while the client reads its replies.
constexpr std::uint32_t kInputWindowBytes = 1 * kMiB;

}  // namespace

ClientConnection::ClientConnection(CommandEnvironment& environment, SlotIndex slot_index,
                                   ChannelIndex channel_index, int socket)
    : environment_(environment),
      channel_index_(channel_index),
      record_(environment.connections.records[channel_index]),
      channel_(environment.shared.channels[channel_index]),
      stream_(environment.connections, channel_index, socket),
      state_(stream_.get_state()),
      read_client_(environment.reader.get_fetcher()),
      context_{socket, BufferPermit(*environment.connections.server, channel_index)},
      batch_timer_(environment, slot_index) {
  environment.shared.channels[channel_index].owner_slot_index.store(slot_index);
  notify_pending_requests(environment.shared, environment.waker, channel_index);
  PAGEPOOL_FAILPOINT("worker.after_takeover");
}

void ClientConnection::run_batch() {
  if (is_closed()) return;
  const ScopedFaultAttribution attribution(record_);
  if (get_fault_count(record_, state_.request_sequence) > kMaxFaultCount) {
    log_error("closing connection {}: rejecting its request crashed a worker", channel_index_);
    return mark_closed();
  }
  if (stream_.has_hangup()) make_request({}).record_input_end();
  receive_requests();
  const ReadTurn read_turn(read_client_);
  status_ = CommandStatus::kComplete;
  needs_input_ = false;
  context_.is_known_connected = context_.late_request.withholds_last_byte = false;
  for (int count = 0; count < kMaxBatchRequestCount && !state_.is_closing; ++count) {
    if (!run_first_request()) break;
  }
  if (needs_input_ || state_.is_closing) read_client_.release_reads();
  const std::uint32_t withheld_bytes = context_.late_request.withholds_last_byte ? 1 : 0;
  if (stream_.has_unsent_output(withheld_bytes) && !stream_.is_output_blocked()) {
    blocked_time_ = {};
    has_sent_output_ = true;
    if (state_.transaction.phase != TransactionPhase::kQueuing) memory_hold_time_ = {};
  }
  stream_.send_output(withheld_bytes);
  if ((needs_input_ || is_spilling()) && stream_.is_readable() && get_receive_limit() == 0 &&
      !context_.buffer_permit.try_acquire(/*is_for_pipeline=*/is_spilling()) && !is_waiting()) {
    status_ = CommandStatus::kPolling;
  }
  batch_timer_.finish_batch(status_, stream_.is_output_blocked());
  if (!has_authentication_timeout()) unauthenticated_time_ = {};  // For RESET.
  if (state_.is_closing) advance_closing();
  if (stream_.has_failed()) mark_closed();
}

void ClientConnection::handle_disconnection() {
  if (!state_.is_closing) mark_closed();  // Otherwise advance_closing() first drains the input.
}

bool ClientConnection::is_runnable() const {
  const bool can_run_request =
      !needs_input_ && !is_waiting() && !state_.is_closing && state_.output_end < kOutputBatchBytes;
  return can_run_request || get_receive_limit() > 0;
}

bool ClientConnection::can_resume(bool is_poll_due) const {
  switch (status_) {
    case CommandStatus::kWaitingForRead:
      return !read_client_.is_waiting();
    case CommandStatus::kWaitingForFrames:
      return !channel_.admission.load().is_waiting();
    case CommandStatus::kWaitingForChannel:  // A grant is then for a later write of the pipeline.
      return has_channel_result() || channel_.admission.load().state == AdmissionState::kGranted;
    case CommandStatus::kPolling:
      return is_poll_due;
    default:
      return true;
  }
}

bool ClientConnection::has_channel_result() const {
  // While a write is unanswered there is no control request, and the mailbox is a cache miss.
  if (channel_.submitted_count.load() != state_.consumed_write_count) {
    return channel_.completed_count.load() != state_.consumed_write_count;
  }
  return channel_.mailbox.completed_count.load() != state_.consumed_control_count;
}

// The client may be blocked in send(), and read its replies only after its last request.
bool ClientConnection::is_spilling() const {
  return is_waiting_for_reader() && !needs_input_ && state_.access_level == AccessLevel::kFull;
}

// Returns how many bytes the connection would receive now.
std::uint32_t ClientConnection::get_receive_limit() const {
  if (!stream_.is_readable()) return 0;
  const std::uint32_t buffered_bytes = stream_.get_input().size();
  const std::uint32_t queued_bytes = state_.transaction.queued_bytes;
  std::uint32_t limit_bytes = kInputWindowBytes;
  if (needs_input_ || state_.access_level != AccessLevel::kFull) {
    limit_bytes = get_request_limits(state_).max_request_bytes;
  } else if (is_spilling()) {
    limit_bytes = kMaxSpillBytes - queued_bytes;
  }
  limit_bytes -= std::min(buffered_bytes, limit_bytes);
  if (buffered_bytes + queued_bytes <= kRetainedBufferBytes) return limit_bytes;
  // The holder of a permit receives only what it cannot do without, so that it can release it.
  if (context_.buffer_permit.is_held()) return needs_input_ || is_spilling() ? limit_bytes : 0;
  // Only growth is subject to the budget, so a steady load never computes it.
  const std::uint32_t spare_bytes = record_.allocated_input_bytes.load() - state_.input_end;
  if (spare_bytes > 0) return std::min(limit_bytes, spare_bytes);
  return limit_bytes == 0 || environment_.buffer_budget.is_exhausted() ? 0 : limit_bytes;
}

void ClientConnection::receive_requests() {
  // An incomplete request arrives with its last byte.
  const std::size_t timed_bytes = needs_input_ ? 0 : stream_.get_input().size();
  if (const std::uint32_t limit_bytes = get_receive_limit(); limit_bytes > 0) {
    stream_.receive_input(limit_bytes);
  }
  batch_timer_.start_batch(timed_bytes, stream_.get_input().size() - timed_bytes);
}

Request ClientConnection::make_request(const ParsedRequest& parsed) {
  return {environment_,     channel_index_,   state_, context_, stream_.get_output_buffer(),
          parsed.arguments, parsed.size_bytes};
}

bool ClientConnection::run_first_request() {
  if (state_.output_end >= kOutputBatchBytes) return false;
  const ParsedRequest parsed = parse_request(stream_.get_input(), get_request_limits(state_),
                                             environment_.argument_buffer, parse_progress_);
  Request request = make_request(parsed);
  if (!parsed.is_complete()) {
    if (parsed.status == ParseStatus::kProtocolError) {
      request.write_error_line(fmt::format("ERR Protocol error: {}", parsed.error));
    }
    needs_input_ = parsed.status == ParseStatus::kIncomplete && !stream_.has_input_ended();
    if (!needs_input_) start_closing();
    return false;
  }

  environment_.reader.get_fetcher().set_background_priority(state_.is_background);
  const std::uint32_t reply_offset = state_.output_end;
  status_ = execute_request(request, get_fault_count(record_, state_.request_sequence));
  status_ = apply_reply_probe(request, status_, reply_offset);
  if (status_ == CommandStatus::kComplete) {
    state_.input_begin += parsed.size_bytes;
    ++state_.request_sequence;
    state_.request = {};
    lookahead_.remove_request(parsed.size_bytes);
  }
  lookahead_.remove_rejected_writes(request);
  // A read that a successor ran again could otherwise observe a later write of this connection.
  stream_.commit_state();
  if (status_ != CommandStatus::kComplete) return false;
  if (stream_.get_input().empty() && state_.transaction.phase == TransactionPhase::kNone) {
    record_.idle_lsn.store_release(environment_.shared.header->log.published_lsn.load());
  }
  // More than one receive's worth of input is the rest of a spilled pipeline.
  if (state_.transaction.queued_bytes == 0 && stream_.get_input().size() <= kMaxReceiveBytes) {
    release_buffer_permit();
  }
  return true;
}

CommandStatus ClientConnection::execute_request(Request& request, std::uint32_t fault_count) {
  if (fault_count == kMaxFaultCount) return reject_faulted_request(request);
  PAGEPOOL_FAILPOINT("worker.before_request");
  const ServerCommand* command = find_command(request.arguments);
  const CommandKind kind = command == nullptr ? CommandKind::kOther : command->kind;
  const std::optional<RequestSummary> summary = batch_timer_.classify_request(command, request);
  const CommandStatus status = dispatch_command(command, request);
  if (status == CommandStatus::kComplete) {
    if (summary) batch_timer_.add_answered_request(*summary, request.arguments);
  } else if (fault_count == 0) {  // A later request may have caused the fault.
    const bool is_writing =
        kind == CommandKind::kWrite && status == CommandStatus::kWaitingForChannel;
    if (is_writing) lookahead_.submit_writes(request, stream_.get_input());
    if (is_writing || status == CommandStatus::kWaitingForRead) {
      lookahead_.prefetch_reads(request, stream_.get_input());
    }
  }
  return status;
}

CommandStatus ClientConnection::reject_faulted_request(Request& request) {
  log_error("rejecting request {} of connection {}: it crashed {} workers", state_.request_sequence,
            channel_index_, kMaxFaultCount);
  // The connection cannot skip part of a reply or of a transaction, or a result in its channel.
  const ServerCommand* command = find_command(request.arguments);
  state_.is_closing = state_.request.step_index != 0 ||
                      state_.transaction.phase != TransactionPhase::kNone ||
                      (command != nullptr && command->kind == CommandKind::kImmediate) ||
                      is_write_submitted(request) ||
                      channel_.mailbox.submitted_count.load() != state_.consumed_control_count;
  return request.write_error(
      {state_.is_closing ? ErrorCode::kOutcomeUnknown : ErrorCode::kInvalidArgument,
       fmt::format("this request crashed {} workers and is not run again; see the server's log",
                   kMaxFaultCount)});
}

void ClientConnection::start_closing() {
  state_.is_closing = true;
  stream_.commit_state();
}

// Closing a socket with unread input resets the connection, which can discard the last replies.
// So the input is read and dropped until the client closes too.
void ClientConnection::advance_closing() {
  state_.input_begin = state_.input_end;
  state_.transaction = {};
  stream_.commit_state();
  release_buffer_permit();
  if (stream_.has_unsent_output()) return;
  if (record_.is_peer.load() || record_.is_member_only.load()) return mark_closed();
  // After the end of the stream, the tls_proxy gives its client only 5 s to read the rest.
  if (state_.access_level != AccessLevel::kNone && record_.origin.load().is_tls() &&
      stream_.has_input_ended() && has_unacknowledged_output(context_.socket) &&
      !is_socket_disconnected(context_.socket)) {
    status_ = CommandStatus::kPolling;
    return;
  }
  if (!std::exchange(is_output_shut_down_, true)) shut_down_output(context_.socket);
  if (stream_.has_input_ended()) mark_closed();
}

void ClientConnection::mark_closed() {
  context_.buffer_permit.release();
  environment_.shared.channels[channel_index_].may_be_abandoned.store(true);
  record_.final_write_count.store(channel_.submitted_count.load());
  // A resize can take minutes, and changes no page.
  const bool changes_volume = has_control_request(channel_.mailbox, ServiceId::kCheckpointer);
  record_.final_control_count.store(changes_volume ? channel_.mailbox.submitted_count.load() : 0);
  record_.is_closed.store(true);
}

void ClientConnection::release_buffer_permit() {
  if (!context_.buffer_permit.is_held()) return;
  stream_.release_unused_memory();
  context_.buffer_permit.release();
}

bool ClientConnection::needs_maintenance() const {
  return has_authentication_timeout() || state_.is_closing || stream_.is_output_blocked() ||
         stream_.has_large_buffers();
}

void ClientConnection::apply_memory_timeout() {
  const bool is_waiting_for_input = needs_input_ && !stream_.is_readable();
  const std::uint64_t held_bytes = stream_.get_input().size() + state_.output_end +
                                   state_.transaction.queued_bytes +
                                   state_.transaction.snapshot_bytes;
  if (held_bytes <= kRetainedBufferBytes ||
      !(is_waiting_for_input || stream_.is_output_blocked())) {
    return;
  }
  memory_hold_time_ += kMaintenanceInterval;
  if (memory_hold_time_ <= kBlockedClientTimeout || !environment_.buffer_budget.is_exhausted()) {
    return;
  }
  const std::string cause = fmt::format(
      "{} has held {} for more than {}, and all connection buffers together reach the limit of {}",
      is_waiting_for_input ? "an incomplete request or transaction" : "an unread reply",
      format_size(held_bytes), format_duration(kBlockedClientTimeout),
      format_size(kBufferBudgetBytes));
  log_warning("closing connection {}: {}", channel_index_, cause);
  if (stream_.is_output_blocked()) return mark_closed();
  make_request({}).write_error_line("ERR Protocol error: " + cause);
  start_closing();
}

void ClientConnection::run_maintenance() {
  apply_memory_timeout();
  stream_.trim_buffers();
  // A client that reads no replies gives up its buffers and its share of the disk reads.
  if (!std::exchange(has_sent_output_, false) && status_ != CommandStatus::kWaitingForRead &&
      stream_.is_output_blocked()) {
    read_client_.release_reads();
  }
  if (has_authentication_timeout()) unauthenticated_time_ += kMaintenanceInterval;
  const bool is_deadlocked =
      is_waiting_for_reader() && stream_.is_readable() && get_receive_limit() == 0;
  blocked_time_ =
      is_deadlocked || is_output_shut_down_ ? blocked_time_ + kMaintenanceInterval : Duration{};
  if (is_deadlocked && blocked_time_ > kBlockedClientTimeout) {
    log_warning(
        "closing connection {}: its client has read no reply for {}, and its {} of unanswered "
        "requests reach the limit of {} per connection or {} in total; use shorter pipelines",
        channel_index_, format_duration(kBlockedClientTimeout),
        format_size(stream_.get_input().size()), format_size(kMaxSpillBytes),
        format_size(kBufferBudgetBytes));
  }
  if (unauthenticated_time_ > kAuthenticationTimeout || blocked_time_ > kBlockedClientTimeout) {
    mark_closed();
  }
}

}  // namespace pagepool
