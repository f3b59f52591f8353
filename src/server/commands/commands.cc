#include "server/commands/commands.h"

#include <array>

#include "base/text.h"
#include "protocol/request_parser.h"

namespace pagepool {
namespace {

using enum AccessLevel;
using enum CommandKind;

CommandResult run_command_query(Request& request);

// The most frequent commands come first, because the search is linear.
constexpr auto kCommands = std::to_array<ServerCommand>({
    {"GET", "key", 2, 2, kFull, run_get, kRead, prefetch_keys},
    {"SET", "key page", 3, 3, kFull, run_write, kWrite},
    {"MGET", "key... (at most 1024 keys)", 2, 1 + kMaxWritePageCount, kFull, run_mget, kRead,
     prefetch_keys},
    {"MSET", "key page... (at most 1024 pairs)", 3, 1 + 2 * kMaxWritePageCount, kFull, run_write,
     kWrite},
    {"PAGE.GET", "key", 2, 2, kFull, run_page_get, kRead, prefetch_keys},
    {"PAGE.SET", "key page [IFVERSION version]", 3, 5, kFull, run_write, kWrite},
    {"PAGE.SCAN", "volume first count", 4, 4, kFull, run_page_scan, kScan, prefetch_scan},
    {"MULTI", "", 1, 1, kControl, run_multi, kImmediate},
    {"EXEC", "", 1, 1, kControl, run_exec, kImmediate},
    {"DISCARD", "", 1, 1, kControl, run_discard, kImmediate},
    {"WATCH", "key... (at most 1024 keys)", 2, 1 + kMaxConditionCount, kFull, run_watch},
    {"UNWATCH", "", 1, 1, kControl, run_unwatch, kQuery},
    {"POOL.STATUS", "", 1, 1, kControl, run_pool_status, kQuery},
    {"POOL.PROCESSES", "", 1, 1, kControl, run_pool_processes, kQuery},
    {"POOL.HISTORY", "", 1, 1, kControl, run_pool_history, kQuery},
    {"POOL.RESIZE", "size [TIMEOUT ms] [IFGENERATION n] [ID id] [DRYRUN] [NOWAIT]", 2, 10, kControl,
     run_pool_resize},
    {"POOL.CANCEL", "[ID id]", 1, 3, kControl, run_pool_cancel},
    {"POOL.WORKERS", "count", 2, 2, kFull, run_pool_workers},
    {"POOL.CHECKPOINT", "", 1, 1, kFull, run_pool_checkpoint},
    {"POOL.RESTART", "", 1, 1, kFull, run_pool_restart},
    {"POOL.PACE", "busy_microseconds", 2, 2, kControl, run_pool_pace},
    {"POOL.PEER", "", 1, 1, kFull, run_pool_peer},
    {"POOL.SLOWLOG", "", 1, 1, kFull, run_pool_slowlog, kQuery},
    {"POOL.PROMOTE", "[FORCE]", 1, 2, kFull, run_pool_promote},
    {"ROLE", "", 1, 1, kControl, run_role, kQuery},
    {"SENTINEL", "MASTERS|subcommand group", 2, 3, kControl, run_sentinel},
    {"SLOWLOG", "GET [count]|LEN|RESET", 2, 3, kFull, run_slowlog},
    {"VOLUME.LIST", "", 1, 1, kFull, run_volume_list},
    {"VOLUME.CREATE", "name size", 3, 3, kFull, run_volume_create},
    {"VOLUME.RESIZE", "name size", 3, 3, kFull, run_volume_resize},
    {"VOLUME.RENAME", "name new_name", 3, 3, kFull, run_volume_rename},
    {"VOLUME.DELETE", "name", 2, 2, kFull, run_volume_delete},
    {"PING", "[text]", 1, 2, kControl, run_ping, kQuery},
    {"ECHO", "text", 2, 2, kControl, run_ping, kQuery},
    {"AUTH", "[default] password", 2, 3, kNone, run_auth},
    {"HELLO", "[2|3 [AUTH default password] [SETNAME name]]", 1, 7, kNone, run_hello},
    {"QUIT", "", 1, 1, kNone, run_quit, kImmediate},
    {"RESET", "", 1, 1, kNone, run_reset, kImmediate},
    {"INFO", "[section...]", 1, kMaxArgumentCount, kControl, run_info, kQuery},
    {"SELECT", "0", 2, 2, kControl, run_select, kQuery},
    {"CLIENT", "ID|GETNAME|SETNAME|SETINFO|INFO|LIST|KILL|PRIORITY [argument...]", 2,
     kMaxArgumentCount, kControl, run_client},
    {"COMMAND", "[COUNT|LIST|DOCS|INFO]", 1, kMaxArgumentCount, kControl, run_command_query,
     kQuery},
    {"CONFIG", "GET pattern...", 3, kMaxArgumentCount, kControl, run_config, kQuery},
});

// Clients accept empty descriptions, and then offer no hints.
CommandResult run_command_query(Request& request) {
  const std::string_view subcommand = request.arguments.size() > 1 ? request.arguments[1] : "INFO";
  if (matches_keyword(subcommand, "COUNT")) return request.write_integer(kCommands.size());
  if (matches_keyword(subcommand, "DOCS")) return request.write_map_header(0);
  if (matches_keyword(subcommand, "INFO")) return request.write_array_header(0);
  if (!matches_keyword(subcommand, "LIST")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown subcommand {} of COMMAND: expected COUNT, LIST, DOCS or INFO",
                      quote_argument(subcommand));
  }
  request.write_array_header(kCommands.size());
  for (const ServerCommand& command : kCommands) request.write_bulk_string(command.name);
  return CommandStatus::kComplete;
}

// Writes an error and returns false unless the connection may run `command` with these arguments.
bool check_command(const ServerCommand* command, Request& request) {
  if (request.get_record().is_member_only.load() &&
      (command == nullptr || (command->access_level != kNone && command->run != run_pool_peer))) {
    request.write_error_line(
        "ERR max number of clients reached: the remaining connections are reserved for the members "
        "of the group");
    request.state.is_closing = true;
  } else if (command == nullptr) {
    request.write_error_line(fmt::format("ERR unknown command {}; COMMAND LIST names all",
                                         quote_argument(request.arguments[0])));
  } else if (request.state.access_level < command->access_level &&
             // A restart can revoke the access of its own caller.
             (command->run != run_pool_restart || request.state.request.step_index == 0)) {
    request.write_error_line(
        request.state.access_level == kNone
            ? "NOAUTH Authentication required."
            : fmt::format("NOPERM the control password does not permit {}", command->name));
  } else if (!command->accepts_argument_count(request.arguments.size())) {
    request.write_error_line(trim_whitespace(fmt::format(
        "{} wrong number of arguments: expected {} {}",
        command->run == run_exec ? "EXECABORT" : "ERR", command->name, command->syntax)));
  } else {
    return true;
  }
  return false;
}

CommandResult run_or_queue_command(const ServerCommand* command, Request& request, bool is_queued) {
  if (request.environment.shared.get_config().is_group_member && command != nullptr &&
      requires_lease(*command, request)) {
    return run_with_lease(*command, request, is_queued);
  }
  return is_queued ? queue_command(command, request) : command->run(request);
}

}  // namespace

const ServerCommand* find_command(Arguments arguments) {
  if (arguments.empty()) return nullptr;
  for (const ServerCommand& command : kCommands) {
    if (matches_keyword(arguments[0], command.name)) return &command;
  }
  return nullptr;
}

CommandStatus dispatch_command(const ServerCommand* command, Request& request) {
  TransactionState& transaction = request.state.transaction;
  if (request.arguments.empty() || check_command(command, request)) {
    const bool is_queued = transaction.phase != TransactionPhase::kNone &&
                           (command == nullptr || command->kind != kImmediate);
    if (command == nullptr && !is_queued) return CommandStatus::kComplete;
    const CommandResult result = run_or_queue_command(command, request, is_queued);
    if (result) return *result;
    if (command != nullptr) request.write_error(result.error());
  }
  // The commands behind a rejected MULTI were meant as a transaction too, so they must not run.
  const bool is_rejected_multi =
      command != nullptr && command->run == run_multi && request.state.access_level != kNone;
  if (command != nullptr && command->run == run_exec) {
    transaction = {};
  } else if (transaction.phase == TransactionPhase::kQueuing || is_rejected_multi) {
    transaction = {.phase = TransactionPhase::kAborted};
  } else if (command != nullptr && command->run == run_watch) {
    transaction.has_failed_watch = true;
  }
  return CommandStatus::kComplete;
}

}  // namespace pagepool
