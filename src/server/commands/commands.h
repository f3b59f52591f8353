#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "server/commands/request.h"

namespace pagepool {

enum class CommandKind : std::uint8_t {
  kOther,  // Not permitted in a transaction.
  kRead,
  kScan,
  kWrite,
  kQuery,      // Has no effect, uses no page and never waits.
  kImmediate,  // Runs inside a transaction without being queued.
};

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

// Checks the access level and the argument count, and runs or queues `command`, which may be null.
[[nodiscard]] CommandStatus dispatch_command(const ServerCommand* command, Request& request);

// read_commands.cc
CommandResult run_get(Request& request);
CommandResult run_page_get(Request& request);
CommandResult run_mget(Request& request);
CommandResult run_page_scan(Request& request);
PrefetchFunction prefetch_keys;
PrefetchFunction prefetch_scan;
// Returns the pages that a read or scan command reads; for a scan, at most `max_page_count`.
Result<std::vector<PageKey>> resolve_read_keys(VolumeTable& volumes, Arguments arguments,
                                               std::uint64_t max_page_count);
struct VersionedPage {
  std::string_view bytes;
  Lsn version;
};
// Continues the reply to a read or scan command with the pages that `take_next_page` returns.
CommandStatus write_read_reply(Request& request,
                               const std::function<VersionedPage()>& take_next_page);

// write_commands.cc
CommandResult run_write(Request& request);
// Submits the write command in request.arguments, whose request sequence is `tag`.
Result<SubmitStatus> submit_write_command(const Request& request, std::uint64_t tag);
// Appends the pages of a write command to environment.page_writes.
Status append_page_writes(CommandEnvironment& environment, Arguments arguments);
// Submits environment.page_writes, with that prefix of the channel's conditions. `reply_type` is
// for check_late_write().
Result<SubmitStatus> submit_page_writes(const Request& request, std::uint64_t tag,
                                        std::uint32_t condition_count, char reply_type);
// Whether this worker or a predecessor has submitted the write of the first request.
[[nodiscard]] bool is_write_submitted(const Request& request);
// Returns nothing once that write has a result for the client, and the request's status before. If
// it has failed with kBusy, so have all later ones. They are then consumed, and run again.
[[nodiscard]] std::optional<CommandStatus> poll_write(Request& request);
// Returns that write, after poll_write() has returned nothing.
[[nodiscard]] const WriteRequest& consume_write(Request& request);
// Both are for a valid write command.
[[nodiscard]] std::size_t count_written_pages(Arguments arguments);
CommandStatus write_acknowledgement(Request& request, Lsn first_version);

// transaction_commands.cc
CommandResult run_multi(Request& request);
CommandResult run_discard(Request& request);
CommandResult run_watch(Request& request);
CommandResult run_unwatch(Request& request);
// Adds the request to the open transaction. `command` is null for a request without arguments.
CommandResult queue_command(const ServerCommand* command, Request& request);

// exec_command.cc
CommandResult run_exec(Request& request);

// pool_commands.cc
CommandResult run_pool_status(Request& request);
CommandResult run_pool_processes(Request& request);
CommandResult run_pool_history(Request& request);
CommandResult run_pool_resize(Request& request);
CommandResult run_pool_cancel(Request& request);
CommandResult run_pool_workers(Request& request);
CommandResult run_pool_checkpoint(Request& request);
CommandResult run_pool_restart(Request& request);
CommandResult run_pool_pace(Request& request);
CommandResult run_info(Request& request);

// lease_gate.cc: for a member of a group.
// Whether the answer to `command` depends on a page or a volume.
[[nodiscard]] bool requires_lease(const ServerCommand& command, const Request& request);
// Runs or queues `command`. Its answer becomes READONLY unless the member has served throughout.
CommandResult run_with_lease(const ServerCommand& command, Request& request, bool is_queued);
// Call it when a connection gets a name or learns its id.
void record_fence_epoch(Request& request);
// Returns the lock epoch after which a request that is submitted now must have no effect.
[[nodiscard]] std::uint64_t get_request_lock_epoch(const Request& request);

// group_commands.cc
CommandResult run_role(Request& request);
CommandResult run_sentinel(Request& request);
CommandResult run_pool_promote(Request& request);
// Returns whether this server is a primary, and records that the connection is told so.
bool announce_role(Request& request);

// slowlog_commands.cc
CommandResult run_slowlog(Request& request);
CommandResult run_pool_slowlog(Request& request);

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
CommandResult run_pool_peer(Request& request);
CommandResult run_quit(Request& request);
CommandResult run_reset(Request& request);
CommandResult run_select(Request& request);
CommandResult run_config(Request& request);

// client_commands.cc
CommandResult run_client(Request& request);
[[nodiscard]] std::uint64_t get_client_id(const Request& request);
Result<ClientName> parse_client_name(std::string_view text);

}  // namespace pagepool
