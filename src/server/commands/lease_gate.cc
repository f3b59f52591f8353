// Keeps a member of a group from answering with pages or volumes that another member may have
// changed. A committed write needs no lease: every member that can take over has it.

#include "registry/channels.h"
#include "server/commands/commands.h"
#include "server/status/group_status.h"

namespace pagepool {
namespace {

bool has_submitted_update(const Request& request) {
  return is_write_submitted(request) || request.get_channel().mailbox.submitted_count.load() !=
                                            request.state.consumed_control_count;
}

bool may_have_taken_effect(ErrorCode code) {
  return code == ErrorCode::kOk || code == ErrorCode::kOutcomeUnknown;
}

CommandResult reject_request(Request& request) {
  request.context.volume_list = {};
  // Such a client looks for the primary, and repeats its requests, only when it loses its
  // connection.
  if (request.state.expects_primary) {
    request.state.is_closing = true;
    return CommandStatus::kComplete;
  }
  const GroupSnapshot snapshot = take_group_snapshot(request.environment.shared);
  return make_error(ErrorCode::kReadOnly,
                    "this member is not the serving primary of group {}, so the request had no "
                    "effect; the primary is {}",
                    request.environment.shared.header->group.name.get_text(),
                    snapshot.has_serving_primary ? snapshot.primary_address.get_text() : "unknown");
}

// Its client may have fenced it on another primary, whose CLIENT KILL cannot reach this member.
bool has_outlived_other_primary(const Request& request) {
  const std::uint64_t epoch = request.state.fence_epoch;
  return epoch != 0 && (epoch == kOutdatedFenceEpoch ||
                        !request.environment.shared.header->stream.has_lock_epoch(epoch));
}

CommandResult close_outdated_connection(Request& request) {
  request.state.is_closing = true;
  if (request.state.expects_primary) return CommandStatus::kComplete;
  return make_error(ErrorCode::kReadOnly,
                    "another member has been the primary since this connection was identified, so "
                    "it may have been fenced there; the request had no effect; connect again");
}

}  // namespace

void record_fence_epoch(Request& request) {
  if (request.state.fence_epoch == 0)
    request.state.fence_epoch = load_fence_epoch(request.environment.shared);
}

std::uint64_t get_request_lock_epoch(const Request& request) {
  if (!request.environment.shared.get_config().is_group_member) return kAnyLockEpoch;
  const std::uint64_t epoch = request.state.fence_epoch;
  return epoch != 0 ? epoch : request.environment.shared.header->stream.load_lock_epoch();
}

bool requires_lease(const ServerCommand& command, const Request& request) {
  if (command.run == run_exec) return request.state.transaction.phase == TransactionPhase::kQueuing;
  return command.kind == CommandKind::kRead || command.kind == CommandKind::kScan ||
         command.kind == CommandKind::kWrite || command.run == run_watch ||
         command.name.starts_with("VOLUME.");
}

CommandResult run_with_lease(const ServerCommand& command, Request& request, bool is_queued) {
  const GroupState& group = request.environment.shared.header->group;
  ConnectionState& state = request.state;
  const bool is_read = command.prefetch != nullptr;
  if (const BootTime deadline = group.resumption_deadline.load();
      deadline != BootTime() && get_boot_time() < deadline)
    return CommandStatus::kPolling;
  if (has_submitted_update(request)) {
    // A restart has handed its result over, and has checked the lease for it.
    if (state.lease_term == 0) state.lease_term = group.serving_term.load();
  } else {
    state.lease_term = group.serving_term.load();
    const bool may_start = is_read ? state.lease_term != 0 : group.holds_lease(state.lease_term);
    if (!may_start && !(is_read && state.request.step_index != 0)) return reject_request(request);
    if ((!is_read || state.request.step_index == 0) && has_outlived_other_primary(request))
      return close_outdated_connection(request);
  }

  const ConnectionState initial_state = state;
  CommandResult result = is_queued ? queue_command(&command, request) : command.run(request);
  if (group.holds_lease(state.lease_term)) return result;

  Channel& channel = request.get_channel();
  if (state.consumed_write_count != initial_state.consumed_write_count) {
    const WriteResult& write = channel.get_write(initial_state.consumed_write_count).result;
    if (may_have_taken_effect(write.code)) return result;
  } else if (state.consumed_control_count != initial_state.consumed_control_count) {
    if (may_have_taken_effect(channel.mailbox.reply.code)) return result;
  } else if (has_submitted_update(request)) {
    return result;
  }
  request.discard_output(initial_state.output_end);
  if (!is_read || initial_state.request.step_index == 0) return reject_request(request);
  state.is_closing = true;  // Part of an array has been sent.
  return CommandStatus::kComplete;
}

}  // namespace pagepool
