#pragma once

#include <cstdint>
#include <string_view>

#include "server/commands/request.h"

namespace pagepool {

enum class CommandKind : std::uint8_t { kOther, kRead, kWrite };

// An error becomes the reply, so a command returns one only before it has written any output.
using CommandResult = Result<CommandStatus>;

// Starts the reads of up to `max_page_count` pages of a request, from its page `first_index` on.
// Returns how much of `max_page_count` that used.
using PrefetchFunction = std::uint64_t(CommandEnvironment& environment, Arguments arguments,
                                       std::uint64_t first_index, std::uint64_t max_page_count);

struct ServerCommand {
  [[nodiscard]] bool accepts_argument_count(std::size_t count) const {
    return count >= min_argument_count && count <= max_argument_count;
  }

  std::string_view name;
  std::string_view syntax;         // Of the arguments after the name.
  std::size_t min_argument_count;  // Both counts include the name.
  std::size_t max_argument_count;
  AccessLevel access_level;
  CommandResult (*run)(Request& request);
  CommandKind kind = CommandKind::kOther;
  PrefetchFunction* prefetch = nullptr;
};

// Returns null for an unknown name, and for a request without arguments.
[[nodiscard]] const ServerCommand* find_command(Arguments arguments);

// Checks the access level and the argument count, and runs `command`, which may be null.
[[nodiscard]] CommandStatus dispatch_command(const ServerCommand* command, Request& request);

// read_commands.cc
CommandResult run_get(Request& request);
CommandResult run_page_get(Request& request);
CommandResult run_mget(Request& request);
CommandResult run_page_scan(Request& request);
PrefetchFunction prefetch_keys;
PrefetchFunction prefetch_scan;

// write_commands.cc
CommandResult run_write(Request& request);
// Submits the write command in request.arguments, whose request sequence is `tag`.
Result<SubmitStatus> submit_write_command(const Request& request, std::uint64_t tag);

// pool_commands.cc
CommandResult run_pool_status(Request& request);
CommandResult run_pool_processes(Request& request);
CommandResult run_pool_history(Request& request);
CommandResult run_pool_resize(Request& request);
CommandResult run_pool_cancel(Request& request);
CommandResult run_pool_workers(Request& request);
CommandResult run_pool_checkpoint(Request& request);
CommandResult run_info(Request& request);

// volume_commands.cc
CommandResult run_volume_list(Request& request);
CommandResult run_volume_create(Request& request);
CommandResult run_volume_resize(Request& request);
CommandResult run_volume_rename(Request& request);
CommandResult run_volume_delete(Request& request);

// connection_commands.cc
CommandResult run_ping(Request& request);
CommandResult run_auth(Request& request);
CommandResult run_hello(Request& request);
CommandResult run_quit(Request& request);
CommandResult run_select(Request& request);
CommandResult run_client(Request& request);
CommandResult run_config(Request& request);

}  // namespace pagepool
