// The commands that stock Redis clients send to set up a connection.

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <optional>

#include "protocol/encoder.h"
#include "protocol/request_parser.h"
#include "server/commands/commands.h"
#include "server/status/group_status.h"

namespace pagepool {
namespace {

constexpr std::string_view kUserName = "default";

// The running time does not depend on which bytes differ.
bool matches_password(std::string_view candidate, std::string_view password) {
  if (password.empty()) return false;
  volatile std::size_t difference = candidate.size() ^ password.size();
  for (std::size_t index = 0; index < candidate.size(); ++index) {
    difference = difference |
                 static_cast<unsigned char>(candidate[index] ^ password[index % password.size()]);
  }
  return difference == 0;
}

// Sets the access level, or writes an error and returns false.
bool authenticate_user(Request& request, std::string_view user_name, std::string_view password) {
  const Passwords& passwords = request.environment.passwords;
  const bool is_full = matches_password(password, passwords.full);
  const bool is_control = matches_password(password, passwords.control);
  if (user_name == kUserName && (is_full || is_control)) {
    request.state.access_level = is_full ? AccessLevel::kFull : AccessLevel::kControl;
    return true;
  }
  request.write_error_line(passwords.full.empty() && passwords.control.empty()
                               ? "ERR this server has no password; connect without one"
                               : "WRONGPASS invalid password, or a user name other than default");
  return false;
}

CommandStatus write_server_description(Request& request) {
  const bool is_primary =
      take_group_snapshot(request.environment.shared).role == GroupRole::kPrimary;
  const std::array<std::string_view, 8> text_fields = {
      "server", "pagepool",   "version", PAGEPOOL_VERSION,
      "mode",   "standalone", "role",    is_primary ? "master" : "replica"};
  request.write_map_header(text_fields.size() / 2 + 3);
  for (const std::string_view text : text_fields) request.write_bulk_string(text);
  request.write_bulk_string("proto");
  request.write_integer(request.state.uses_resp3 ? 3 : 2);
  request.write_bulk_string("id");
  request.write_integer(get_client_id(request));
  request.write_bulk_string("modules");
  return request.write_array_header(0);
}

}  // namespace

CommandResult run_ping(Request& request) {
  return request.arguments.size() == 1 ? request.write_encoded("+PONG\r\n")
                                       : request.write_bulk_string(request.arguments[1]);
}

CommandResult run_auth(Request& request) {
  const Arguments arguments = request.arguments;
  const std::string_view user_name = arguments.size() == 3 ? arguments[1] : kUserName;
  return authenticate_user(request, user_name, arguments.back()) ? request.write_ok()
                                                                 : CommandStatus::kComplete;
}

CommandResult run_hello(Request& request) {
  const Arguments arguments = request.arguments;
  const bool has_version = arguments.size() > 1;
  if (has_version && arguments[1] != "2" && arguments[1] != "3") {
    return request.write_error_line("NOPROTO unsupported protocol version: expected 2 or 3");
  }
  Arguments credentials;
  std::optional<ClientName> name;
  for (std::size_t index = 2; index < arguments.size();) {
    if (matches_keyword(arguments[index], "AUTH") && index + 2 < arguments.size()) {
      credentials = arguments.subspan(index + 1, 2);
      index += 3;
    } else if (matches_keyword(arguments[index], "SETNAME") && index + 1 < arguments.size()) {
      PAGEPOOL_ASSIGN(name, parse_client_name(arguments[index + 1]));
      index += 2;
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "syntax error in HELLO: expected AUTH default password or SETNAME name");
    }
  }
  if (!credentials.empty() && !authenticate_user(request, credentials[0], credentials[1])) {
    return CommandStatus::kComplete;
  }
  if (request.state.access_level == AccessLevel::kNone) {
    return request.write_error_line("NOAUTH send AUTH first, or use the AUTH option of HELLO");
  }
  if (name) {
    request.get_record().name.store(*name);
    record_fence_epoch(request);
  }
  if (has_version) request.state.uses_resp3 = arguments[1] == "3";
  return write_server_description(request);
}

CommandResult run_quit(Request& request) {
  request.state.is_closing = true;
  return request.write_ok();
}

CommandResult run_pool_peer(Request& request) {
  if (!request.environment.shared.get_config().is_group_member) {
    return make_error(ErrorCode::kInvalidArgument,
                      "POOL.PEER needs a member of a group, but this instance has no --group");
  }
  request.get_record().is_peer.store(true);
  return run_quit(request);
}

CommandResult run_reset(Request& request) {
  request.get_record().name.store({});
  request.state.transaction = {};
  request.state.uses_resp3 = false;
  request.state.is_background = false;
  request.state.access_level = request.get_record().origin.load().access_level;
  return request.write_encoded("+RESET\r\n");
}

CommandResult run_select(Request& request) {
  if (request.arguments[1] == "0") return request.write_ok();
  return make_error(ErrorCode::kInvalidArgument, "cannot select database {}: only 0 exists",
                    quote_argument(request.arguments[1]));
}

CommandResult run_config(Request& request) {
  if (!matches_keyword(request.arguments[1], "GET")) {
    return make_error(ErrorCode::kInvalidArgument, "unknown subcommand {} of CONFIG: expected GET",
                      quote_argument(request.arguments[1]));
  }
  // The Redis parameters that describe how this server behaves.
  std::vector<std::pair<const char*, const char*>> parameters = {
      {"appendfsync", "always"}, {"appendonly", "yes"}, {"databases", "1"}, {"save", ""}};
  std::erase_if(parameters, [&](const auto& parameter) {
    return std::ranges::none_of(request.arguments.subspan(2), [&](std::string_view pattern) {
      constexpr std::size_t kMaxPatternBytes = 64;
      return pattern.size() <= kMaxPatternBytes &&
             ::fnmatch(std::string(pattern).c_str(), parameter.first, FNM_CASEFOLD) == 0;
    });
  });
  request.write_map_header(parameters.size());
  for (const auto& [name, value] : parameters) {
    request.write_bulk_string(name);
    request.write_bulk_string(value);
  }
  return CommandStatus::kComplete;
}

}  // namespace pagepool
