// The commands that prepare a transaction; exec_command.cc runs it. A queued command is validated
// and counted, and stays in the input buffer, so it survives its worker without being copied.

#include <algorithm>

#include "server/commands/arguments.h"
#include "server/commands/commands.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxQueuedCommandCount = 4096;

Status check_transaction_limit(std::size_t count, std::size_t max_count, std::string_view unit) {
  if (count <= max_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a transaction is limited to {} {}; split it, or use a pipeline without MULTI",
                    max_count, unit);
}

Status check_condition_count(std::size_t count) {
  return check_transaction_limit(count, kMaxConditionCount, "pages that are read or watched");
}

// Validates `command` and counts its pages. Changes nothing unless the result is kComplete.
CommandResult count_command_pages(const ServerCommand& command, Request& request) {
  CommandEnvironment& environment = request.environment;
  TransactionState& transaction = request.state.transaction;
  switch (command.kind) {
    case CommandKind::kQuery: {
      const std::uint32_t output_end = request.state.output_end;
      CommandResult result = command.run(request);
      request.discard_output(output_end);
      return result;
    }
    case CommandKind::kWrite: {
      environment.page_writes.clear();
      PAGEPOOL_TRY(append_page_writes(environment, request.arguments));
      const std::size_t count = transaction.written_page_count + environment.page_writes.size();
      PAGEPOOL_TRY(check_transaction_limit(count, kMaxWritePageCount, "written pages"));
      transaction.written_page_count = count;
      return CommandStatus::kComplete;
    }
    case CommandKind::kRead:
    case CommandKind::kScan: {
      PAGEPOOL_ASSIGN(const auto keys, resolve_read_keys(environment.volumes, request.arguments,
                                                         kMaxConditionCount + 1));
      const std::size_t count = transaction.read_page_count + keys.size();
      PAGEPOOL_TRY(check_condition_count(transaction.watched_page_count + count));
      const std::uint32_t size_bytes = count * environment.shared.get_config().page_size_bytes;
      const std::uint32_t allocated_bytes = request.get_record().allocated_snapshot_bytes.load();
      if (size_bytes > std::max(allocated_bytes, kRetainedBufferBytes) &&
          environment.buffer_budget.is_exhausted() &&
          !request.context.buffer_permit.try_acquire()) {
        return CommandStatus::kPolling;
      }
      transaction.read_page_count = count;
      transaction.snapshot_bytes = size_bytes;
      return CommandStatus::kComplete;
    }
    default:
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not permitted in a transaction; send it before MULTI or after EXEC",
                        command.name);
  }
}

}  // namespace

CommandResult queue_command(const ServerCommand* command, Request& request) {
  TransactionState& transaction = request.state.transaction;
  if (transaction.phase == TransactionPhase::kQueuing) {
    PAGEPOOL_TRY(check_transaction_limit(transaction.queued_bytes + request.size_bytes,
                                         get_request_limits(request.state).max_request_bytes,
                                         "bytes"));
    if (command != nullptr) {
      PAGEPOOL_TRY(check_transaction_limit(transaction.command_count + 1, kMaxQueuedCommandCount,
                                           "commands"));
      PAGEPOOL_ASSIGN(const CommandStatus status, count_command_pages(*command, request));
      if (status != CommandStatus::kComplete) return status;
      ++transaction.command_count;
    }
    transaction.queued_bytes += request.size_bytes;
  }
  return command == nullptr ? CommandStatus::kComplete : request.write_encoded("+QUEUED\r\n");
}

CommandResult run_multi(Request& request) {
  TransactionPhase& phase = request.state.transaction.phase;
  if (phase != TransactionPhase::kNone) {
    return make_error(ErrorCode::kInvalidArgument, "MULTI is not permitted in a transaction");
  }
  phase = TransactionPhase::kQueuing;
  return request.write_ok();
}

CommandResult run_discard(Request& request) {
  if (request.state.transaction.phase == TransactionPhase::kNone) {
    return make_error(ErrorCode::kInvalidArgument, "DISCARD without MULTI");
  }
  request.state.transaction = {};
  return request.write_ok();
}

CommandResult run_watch(Request& request) {
  const SharedState& shared = request.environment.shared;
  TransactionState& transaction = request.state.transaction;
  std::size_t count = transaction.watched_page_count;
  if (count == 0) transaction.rename_count = shared.header->volume_operation.rename_count.load();
  const std::span<PageCondition> conditions = request.get_channel().conditions;
  for (const std::string_view key_text : request.arguments.subspan(1)) {
    PAGEPOOL_ASSIGN(const PageKey key, resolve_key(request.environment.volumes, key_text));
    if (std::ranges::count(conditions.first(count), key, &PageCondition::key) != 0) continue;
    PAGEPOOL_TRY(check_condition_count(count + 1));
    if (request.environment.reader.awaits_deferred_write(key,
                                                         request.state.request.deferred_end_lsn))
      return CommandStatus::kWaitingForRead;
    if (request.environment.reader.awaits_version(key)) return CommandStatus::kWaitingForRead;
    const std::uint64_t truncation_count = load_truncation_count(shared, key);
    const Lsn version = PageTable(shared).load_lsn(key);
    // No page has kAnyVersion, so a removal since resolve_key() fails the transaction.
    const bool is_removed = check_page_key(shared, key) != ErrorCode::kOk;
    conditions[count++] = {key, is_removed ? kAnyVersion : version, truncation_count};
  }
  transaction.watched_page_count = count;
  return request.write_ok();
}

CommandResult run_unwatch(Request& request) {
  // Inside a transaction it runs after EXEC has checked the watches.
  if (request.state.transaction.phase == TransactionPhase::kNone) request.state.transaction = {};
  return request.write_ok();
}

}  // namespace pagepool
