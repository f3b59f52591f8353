// CLIENT: the id and name of a connection, and the list and the fence that select by them.

#include <optional>
#include <unordered_set>

#include "protocol/encoder.h"
#include "registry/channels.h"
#include "server/commands/arguments.h"
#include "server/commands/commands.h"

namespace pagepool {
namespace {

// An id from before a stop must select nothing. Ids stay below 2^53 for JavaScript clients.
std::uint64_t make_client_id(const ServerState& server, std::uint64_t accept_sequence) {
  constexpr int kSequenceBitCount = 36;
  const std::uint64_t epoch = static_cast<std::uint16_t>(server.client_id_epoch.load());
  return (epoch << kSequenceBitCount) + accept_sequence;
}

struct ClientFilter {
  [[nodiscard]] bool selects_connection(const ServerState& server, std::uint64_t accept_sequence,
                                        const ConnectionRecord& record) const {
    return (!id || make_client_id(server, accept_sequence) == *id) &&
           (name.empty() || record.name.load().get_text() == name);
  }

  std::optional<std::uint64_t> id;
  std::string_view name;
  bool skips_caller = true;
};

Result<ClientFilter> parse_kill_filter(Arguments options) {
  ClientFilter filter;
  for (; options.size() >= 2; options = options.subspan(2)) {
    const bool is_yes = matches_keyword(options[1], "YES");
    if (matches_keyword(options[0], "ID")) {
      PAGEPOOL_ASSIGN(filter.id, parse_number_argument("client id", options[1]));
    } else if (matches_keyword(options[0], "NAME") && !options[1].empty()) {
      filter.name = options[1];
    } else if (matches_keyword(options[0], "SKIPME") &&
               (is_yes || matches_keyword(options[1], "NO"))) {
      filter.skips_caller = is_yes;
    } else {
      break;
    }
  }
  if (options.empty() && (filter.id || !filter.name.empty())) return filter;
  return make_error(ErrorCode::kInvalidArgument,
                    "syntax error: expected CLIENT KILL ID id|NAME name [SKIPME yes|no]");
}

// Spaces separate the fields of CLIENT LIST, and newlines its connections.
std::string escape_client_name(std::string_view name) {
  std::string text;
  for (const unsigned char byte : name) {
    const bool needs_escape = byte <= ' ' || byte == '\\' || byte == 0x7f;
    text += needs_escape ? fmt::format("\\x{:02x}", byte) : std::string(1, static_cast<char>(byte));
  }
  return text;
}

// Returns "" if the record has no open connection, or gets another one meanwhile.
std::string describe_connection(const ServerState& server, const ConnectionRecord& record) {
  const std::uint64_t sequence = record.accept_sequence.load();
  if (sequence == 0 || record.is_closed.load()) return "";
  const ConnectionOrigin origin = record.origin.load();
  const std::string line = fmt::format(
      // redis-py requires the fields after tot-mem.
      "id={} addr={} name={} age={} flags=N db=0 tot-mem={} idle=0 sub=0 psub=0 multi=-1 qbuf=0 "
      "qbuf-free=0 argv-mem=0 obl=0 oll=0 omem=0\n",
      make_client_id(server, sequence), origin.peer.get_text(),
      escape_client_name(record.name.load().get_text()),
      (get_time() - origin.accept_time) / std::chrono::seconds(1), record.get_buffer_bytes());
  return record.accept_sequence.load() == sequence && !record.is_closed.load() ? line : "";
}

CommandResult run_client_priority(Request& request) {
  const std::string_view name = request.arguments.size() == 3 ? request.arguments[2] : "";
  const bool is_background = matches_keyword(name, "BACKGROUND");
  if (!is_background && !matches_keyword(name, "NORMAL")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "syntax error: expected CLIENT PRIORITY normal|background");
  }
  request.state.is_background = is_background;
  return request.write_ok();
}

CommandResult run_client_list(Request& request) {
  const Arguments options = request.arguments.subspan(2);
  std::unordered_set<std::uint64_t> ids;
  if (options.size() >= 2 && matches_keyword(options[0], "ID")) {
    for (const std::string_view text : options.subspan(1)) {
      PAGEPOOL_ASSIGN(const std::uint64_t id, parse_number_argument("client id", text));
      ids.insert(id);
    }
  } else if (!options.empty() && !(options.size() == 2 && matches_keyword(options[0], "TYPE") &&
                                   matches_keyword(options[1], "NORMAL"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "syntax error: expected CLIENT LIST [TYPE normal|ID id...]");
  }
  const SharedState& shared = request.environment.shared;
  const ServerState& server = *request.environment.connections.server;
  std::string text;
  for (const ConnectionRecord& record :
       request.environment.connections.records.first(shared.header->used_channel_count.load())) {
    if (ids.empty() || ids.contains(make_client_id(server, record.accept_sequence.load()))) {
      text += describe_connection(server, record);
    }
  }
  if (text.size() > kOutputCapacityBytes / 2) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the list exceeds {}; use CLIENT LIST ID id...",
                      format_size(kOutputCapacityBytes / 2));
  }
  return request.write_bulk_string(text);
}

// Replies once no request of a selected connection can change a page or a volume. That includes
// connections that had closed before, whose records stay until their channels are idle.
// RequestState::operand is the last accept sequence that the filter can select, and `step_index`
// is 1 plus the number of selected connections that were open at first.
CommandResult run_client_kill(Request& request) {
  PAGEPOOL_ASSIGN(const ClientFilter filter, parse_kill_filter(request.arguments.subspan(2)));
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
    if (!filter.selects_connection(*environment.connections.server, sequence, record)) continue;
    if (!record.is_closed.load()) {
      ++open_count;
      if (state.step_index != 0) environment.request_disconnection(index, sequence);
      continue;
    }
    const Channel& channel = environment.shared.channels[index];
    has_incomplete_requests |=
        channel.completed_count.load() < record.final_write_count.load() ||
        channel.mailbox.completed_count.load() < record.final_control_count.load();
    if (has_undecided_request(environment.shared, channel)) return make_undecided_request_error();
  }
  if (state.step_index == 0) {
    state.step_index = 1 + open_count;
    return CommandStatus::kYielding;  // Commits the count before it changes.
  }
  if (open_count != 0 || has_incomplete_requests) return CommandStatus::kPolling;
  const ConnectionRecord& caller = request.get_record();
  request.state.is_closing =
      !filter.skips_caller && filter.selects_connection(*environment.connections.server,
                                                        caller.accept_sequence.load(), caller);
  return request.write_integer(state.step_index - 1 + (request.state.is_closing ? 1 : 0));
}

}  // namespace

std::uint64_t get_client_id(const Request& request) {
  return make_client_id(*request.environment.connections.server,
                        request.get_record().accept_sequence.load());
}

Result<ClientName> parse_client_name(std::string_view text) {
  return parse_text_argument<kMaxClientNameLength>("client name", text);
}

CommandResult run_client(Request& request) {
  const std::string_view subcommand = request.arguments[1];
  if (matches_keyword(subcommand, "ID")) {
    record_fence_epoch(request);
    return request.write_integer(get_client_id(request));
  }
  if (const bool is_kill = matches_keyword(subcommand, "KILL");
      is_kill || matches_keyword(subcommand, "LIST")) {
    if (request.state.access_level != AccessLevel::kFull) {
      return request.write_error_line(
          "NOPERM the control password does not permit CLIENT KILL or CLIENT LIST");
    }
    return is_kill ? run_client_kill(request) : run_client_list(request);
  }
  if (matches_keyword(subcommand, "INFO")) {
    return request.write_bulk_string(
        describe_connection(*request.environment.connections.server, request.get_record()));
  }
  if (matches_keyword(subcommand, "SETINFO")) return request.write_ok();
  if (matches_keyword(subcommand, "PRIORITY")) return run_client_priority(request);
  if (matches_keyword(subcommand, "GETNAME")) {
    const ClientName name = request.get_record().name.load();
    if (!name.get_text().empty()) return request.write_bulk_string(name.get_text());
    return request.write_encoded(request.state.uses_resp3 ? "_\r\n" : kNullReply);
  }
  if (matches_keyword(subcommand, "SETNAME") && request.arguments.size() == 3) {
    PAGEPOOL_ASSIGN(const ClientName name, parse_client_name(request.arguments[2]));
    request.get_record().name.store(name);
    record_fence_epoch(request);
    return request.write_ok();
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "syntax error at {}: expected CLIENT ID, GETNAME, SETNAME name, SETINFO, INFO, LIST, KILL or "
      "PRIORITY normal|background",
      quote_argument(subcommand));
}

}  // namespace pagepool
