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
    {"PAGE.SCAN", "volume first count", 4, 4, kFull, run_page_scan, kOther, prefetch_scan},
    {"POOL.STATUS", "", 1, 1, kControl, run_pool_status},
    {"POOL.PROCESSES", "", 1, 1, kControl, run_pool_processes},
    {"POOL.HISTORY", "", 1, 1, kControl, run_pool_history},
    {"POOL.RESIZE", "size [TIMEOUT ms] [IFGENERATION n] [ID id] [DRYRUN] [NOWAIT]", 2, 10, kControl,
     run_pool_resize},
    {"POOL.CANCEL", "[ID id]", 1, 3, kControl, run_pool_cancel},
    {"POOL.WORKERS", "count", 2, 2, kFull, run_pool_workers},
    {"POOL.CHECKPOINT", "", 1, 1, kFull, run_pool_checkpoint},
    {"VOLUME.LIST", "", 1, 1, kFull, run_volume_list},
    {"VOLUME.CREATE", "name size", 3, 3, kFull, run_volume_create},
    {"VOLUME.RESIZE", "name size", 3, 3, kFull, run_volume_resize},
    {"VOLUME.RENAME", "name new_name", 3, 3, kFull, run_volume_rename},
    {"VOLUME.DELETE", "name", 2, 2, kFull, run_volume_delete},
    {"PING", "[text]", 1, 2, kControl, run_ping},
    {"ECHO", "text", 2, 2, kControl, run_ping},
    {"AUTH", "[default] password", 2, 3, kNone, run_auth},
    {"HELLO", "[2|3 [AUTH default password] [SETNAME name]]", 1, 7, kNone, run_hello},
    {"QUIT", "", 1, 1, kNone, run_quit},
    {"INFO", "[section...]", 1, kMaxArgumentCount, kControl, run_info},
    {"SELECT", "0", 2, 2, kControl, run_select},
    {"CLIENT", "ID|GETNAME|SETNAME|SETINFO [argument...]", 2, kMaxArgumentCount, kControl,
     run_client},
    {"COMMAND", "[COUNT|LIST|DOCS|INFO]", 1, kMaxArgumentCount, kControl, run_command_query},
    {"CONFIG", "GET pattern...", 3, kMaxArgumentCount, kControl, run_config},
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

}  // namespace

const ServerCommand* find_command(Arguments arguments) {
  if (arguments.empty()) return nullptr;
  for (const ServerCommand& command : kCommands) {
    if (matches_keyword(arguments[0], command.name)) return &command;
  }
  return nullptr;
}

CommandStatus dispatch_command(const ServerCommand* command, Request& request) {
  if (request.arguments.empty()) return CommandStatus::kComplete;
  if (command == nullptr) {
    return request.write_error_line(fmt::format("ERR unknown command {}; COMMAND LIST names all",
                                                quote_argument(request.arguments[0])));
  }
  if (request.state.access_level < command->access_level) {
    return request.write_error_line(
        request.state.access_level == kNone
            ? "NOAUTH Authentication required."
            : fmt::format("NOPERM the control password does not permit {}", command->name));
  }
  if (!command->accepts_argument_count(request.arguments.size())) {
    return request.write_error_line(trim_whitespace(fmt::format(
        "ERR wrong number of arguments: expected {} {}", command->name, command->syntax)));
  }
  const CommandResult result = command->run(request);
  return result ? *result : request.write_error(result.error());
}

}  // namespace pagepool
