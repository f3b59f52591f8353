// CLIENT: the id and name of a connection, and the fence that selects connections by them.

#include <optional>

#include "protocol/encoder.h"
#include "server/commands/arguments.h"
#include "server/commands/commands.h"

namespace pagepool {
namespace {

struct ClientFilter {
  std::optional<std::uint64_t> id;
  std::string_view name;  // Used without an id.
};

// An id from before a restart must select nothing. Ids stay below 2^53 for JavaScript clients.
std::uint64_t make_client_id(const SharedState& shared, std::uint64_t accept_sequence) {
  constexpr int kSequenceBitCount = 36;
  const std::uint64_t epoch = static_cast<std::uint16_t>(shared.get_config().start_epoch);
  return (epoch << kSequenceBitCount) + accept_sequence;
}

Result<ClientFilter> parse_client_filter(Arguments options) {
  if (options.size() == 2 && matches_keyword(options[0], "ID")) {
    PAGEPOOL_ASSIGN(const std::uint64_t id, parse_number_argument("client id", options[1]));
    return ClientFilter{.id = id};
  }
  if (options.size() == 2 && matches_keyword(options[0], "NAME") && !options[1].empty()) {
    return ClientFilter{.name = options[1]};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "syntax error: expected CLIENT KILL ID id or CLIENT KILL NAME name");
}

// Replies once no request of a selected connection can change a page or a volume. That includes
// connections that had closed before, whose records stay until their channels are idle.
// RequestState::operand is the last accept sequence that the filter can select, and `step_index`
// is 1 plus the number of selected connections that were open at first.
CommandResult run_client_kill(Request& request) {
  if (request.state.access_level != AccessLevel::kFull) {
    return request.write_error_line("NOPERM the control password does not permit CLIENT KILL");
  }
  PAGEPOOL_ASSIGN(const ClientFilter filter, parse_client_filter(request.arguments.subspan(2)));
  const CommandEnvironment& environment = request.environment;
  RequestState& state = request.state.request;
  if (state.step_index == 0) {
    // A name selects only older connections: a delayed request must not end its client's successor.
    state.operand = filter.id ? environment.connections.server->accepted_connection_count.load()
                              : request.get_record().accept_sequence.load();
  }
  std::uint64_t open_count = 0;
  bool has_incomplete_requests = false;
  const std::uint32_t channel_count = environment.shared.header->used_channel_count.load();
  for (ChannelIndex index = 0; index < channel_count; ++index) {
    const ConnectionRecord& record = environment.connections.records[index];
    const std::uint64_t sequence = record.accept_sequence.load();
    if (index == request.channel_index || sequence == 0 || sequence > state.operand) continue;
    if (filter.id ? make_client_id(environment.shared, sequence) != *filter.id
                  : record.name.load().get_text() != filter.name) {
      continue;
    }
    if (!record.is_closed.load()) {
      ++open_count;
      if (state.step_index != 0) environment.request_disconnection(index, sequence);
      continue;
    }
    const Channel& channel = environment.shared.channels[index];
    has_incomplete_requests |=
        channel.completed_count.load() < record.final_write_count.load() ||
        channel.mailbox.completed_count.load() < record.final_control_count.load();
  }
  if (state.step_index == 0) {
    state.step_index = 1 + open_count;
    return CommandStatus::kYielding;  // Commits the count before it changes.
  }
  if (open_count != 0 || has_incomplete_requests) return CommandStatus::kPolling;
  return request.write_integer(state.step_index - 1);
}

}  // namespace

std::uint64_t get_client_id(const Request& request) {
  return make_client_id(request.environment.shared, request.get_record().accept_sequence.load());
}

Result<ClientName> parse_client_name(std::string_view text) {
  return parse_text_argument<kMaxClientNameLength>("client name", text);
}

CommandResult run_client(Request& request) {
  const std::string_view subcommand = request.arguments[1];
  if (matches_keyword(subcommand, "ID")) return request.write_integer(get_client_id(request));
  if (matches_keyword(subcommand, "KILL")) return run_client_kill(request);
  if (matches_keyword(subcommand, "SETINFO")) return request.write_ok();
  if (matches_keyword(subcommand, "GETNAME")) {
    const ClientName name = request.get_record().name.load();
    if (!name.get_text().empty()) return request.write_bulk_string(name.get_text());
    return request.write_encoded(request.state.uses_resp3 ? "_\r\n" : kNullReply);
  }
  if (matches_keyword(subcommand, "SETNAME") && request.arguments.size() == 3) {
    PAGEPOOL_ASSIGN(const ClientName name, parse_client_name(request.arguments[2]));
    request.get_record().name.store(name);
    return request.write_ok();
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "syntax error at {}: expected CLIENT ID, GETNAME, SETNAME name, SETINFO or KILL",
      quote_argument(subcommand));
}

}  // namespace pagepool
