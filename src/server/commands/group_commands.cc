// ROLE, SENTINEL and POOL.PROMOTE. Every member answers as a Sentinel that monitors its own group.

#include "platform/socket.h"
#include "protocol/request_parser.h"
#include "server/commands/commands.h"
#include "server/status/group_status.h"

namespace pagepool {
namespace {

constexpr Duration kPromotionTimeout = std::chrono::seconds(8);

using FieldList = std::vector<std::pair<std::string_view, std::string>>;

SocketAddress split_address(const MemberAddressText& address) {
  return parse_socket_address(address.get_text()).value_or(SocketAddress{.host = "?"});
}

CommandStatus write_instance_fields(Request& request, std::string_view name,
                                    const MemberAddressText& address_text, FieldList fields) {
  const SocketAddress address = split_address(address_text);
  fields.insert(
      fields.begin(),
      {{"name", std::string(name)}, {"ip", address.host}, {"port", std::to_string(address.port)}});
  request.write_map_header(fields.size());
  for (const auto& [field_name, value] : fields) {
    request.write_bulk_string(field_name);
    request.write_bulk_string(value);
  }
  return CommandStatus::kComplete;
}

// The member itself is the first.
std::span<const MemberStatus> get_other_members(const GroupSnapshot& snapshot) {
  return snapshot.get_members().subspan(std::min(snapshot.member_count, 1U));
}

CommandStatus write_primary_fields(Request& request, const GroupSnapshot& snapshot) {
  const GroupState& group = request.environment.shared.header->group;
  const std::string other_count = std::to_string(get_other_members(snapshot).size());
  return write_instance_fields(
      request, group.name.get_text(), snapshot.primary_address,
      {{"flags", snapshot.has_serving_primary ? "master" : "master,s_down,o_down"},
       {"config-epoch", std::to_string(snapshot.term)},
       {"num-slaves", "0"},
       {"num-other-sentinels", other_count},
       {"quorum", std::to_string(group.min_copy_count)}});
}

CommandStatus write_host_and_port(Request& request, const MemberAddressText& text) {
  const SocketAddress address = split_address(text);
  request.write_bulk_string(address.host);
  return request.write_bulk_string(std::to_string(address.port));
}

}  // namespace

bool announce_role(Request& request) {
  const bool is_primary =
      take_group_snapshot(request.environment.shared).role == GroupRole::kPrimary;
  request.state.expects_primary |= is_primary;
  return is_primary;
}

CommandResult run_role(Request& request) {
  const bool is_primary = announce_role(request);
  const GroupSnapshot snapshot = take_group_snapshot(request.environment.shared);
  const Lsn lsn = request.environment.shared.header->log.published_lsn.load();
  if (!is_primary) {
    const SocketAddress primary = split_address(snapshot.primary_address);
    request.write_array_header(5);
    request.write_bulk_string("slave");
    request.write_bulk_string(primary.host);
    request.write_integer(primary.port);
    const char* link_state = snapshot.role == GroupRole::kStandby ? "connected" : "sync";
    request.write_bulk_string(snapshot.has_serving_primary ? link_state : "connect");
    return request.write_integer(lsn);
  }
  std::vector<MemberStatus> standbys;
  std::ranges::copy_if(get_other_members(snapshot), std::back_inserter(standbys),
                       [](const MemberStatus& status) { return status.member.is_in_sync; });
  request.write_array_header(3);
  request.write_bulk_string("master");
  request.write_integer(lsn);
  request.write_array_header(standbys.size());
  for (const MemberStatus& standby : standbys) {
    request.write_array_header(3);
    write_host_and_port(request, standby.member.address);
    request.write_bulk_string(std::to_string(standby.durable_lsn));
  }
  return CommandStatus::kComplete;
}

CommandResult run_sentinel(Request& request) {
  const SharedState& shared = request.environment.shared;
  const bool is_member = shared.get_config().is_group_member;
  const GroupSnapshot snapshot = take_group_snapshot(shared);
  const Arguments arguments = request.arguments;
  if (arguments.size() == 2 && matches_keyword(arguments[1], "MASTERS")) {
    request.write_array_header(is_member ? 1 : 0);
    return is_member ? write_primary_fields(request, snapshot) : CommandStatus::kComplete;
  }
  const auto is_subcommand = [&](std::string_view name) {
    return arguments.size() == 3 && matches_keyword(arguments[1], name);
  };
  const bool is_own_group = is_member && arguments.back() == shared.header->group.name.get_text();
  if (is_subcommand("GET-MASTER-ADDR-BY-NAME")) {
    if (!is_own_group || !snapshot.has_serving_primary) {
      return request.write_encoded(request.state.uses_resp3 ? "_\r\n" : "*-1\r\n");
    }
    request.write_array_header(2);
    return write_host_and_port(request, snapshot.primary_address);
  }
  if (std::ranges::none_of(std::array{"MASTER", "SENTINELS", "REPLICAS", "SLAVES"},
                           is_subcommand)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "syntax error at {}: expected SENTINEL MASTERS, or SENTINEL "
                      "GET-MASTER-ADDR-BY-NAME, MASTER, SENTINELS or REPLICAS with a group's name",
                      quote_argument(arguments[1]));
  }
  if (!is_own_group) return request.write_error_line("ERR No such master with that name");
  if (is_subcommand("MASTER")) return write_primary_fields(request, snapshot);
  // A standby answers no read. Without replicas, clients send their reads to the primary.
  if (!is_subcommand("SENTINELS")) return request.write_array_header(0);
  request.write_array_header(get_other_members(snapshot).size());
  for (const MemberStatus& status : get_other_members(snapshot)) {
    write_instance_fields(request, status.member.address.get_text(), status.member.address,
                          {{"flags", status.is_reachable ? "sentinel" : "sentinel,disconnected"}});
  }
  return CommandStatus::kComplete;
}

// RequestState::step_index has the start epoch in its upper half and 1 plus the version of the
// previous notice in its lower half. `operand` is the deadline.
CommandResult run_pool_promote(Request& request) {
  const SharedState& shared = request.environment.shared;
  GroupState& group = shared.header->group;
  RequestState& state = request.state.request;
  const bool is_forced = request.arguments.size() == 2;
  if (is_forced && !matches_keyword(request.arguments[1], "FORCE")) {
    return make_error(ErrorCode::kInvalidArgument, "syntax error at {}: expected FORCE",
                      quote_argument(request.arguments[1]));
  }
  if (!shared.get_config().is_group_member) {
    return make_error(ErrorCode::kInvalidArgument, "this server was started without --group");
  }
  const std::uint64_t first_step_index = shared.get_config().start_epoch << 32;
  // A restart has forgotten the request.
  if (state.step_index == 0 || state.step_index >> 32 != first_step_index >> 32) {
    PAGEPOOL_TRY(request.check_connection());
    const BootTime deadline = get_boot_time() + kPromotionTimeout;
    state.step_index = first_step_index + 1 + group.promotion_notice.get_version();
    state.operand = deadline.time_since_epoch().count();
    (is_forced ? group.forced_promotion_deadline : group.promotion_deadline)
        .store_maximum(deadline);
  }
  if (first_step_index + group.promotion_notice.get_version() >= state.step_index) {
    const PromotionNotice notice = group.promotion_notice.load();
    const std::string_view text = notice.text.get_text();
    if (notice.is_refusal) return request.write_error_line(fmt::format("REFUSED {}", text));
    return request.write_encoded(fmt::format(
        "+{} is the primary of group {} in term {}{}{}\r\n", group.own_address.get_text(),
        group.name.get_text(), group.status.load().term, text.empty() ? "" : "; ", text));
  }
  if (get_boot_time() < BootTime(Duration(state.operand))) return CommandStatus::kPolling;
  return make_error(ErrorCode::kOutcomeUnknown,
                    "this member does not serve after {}; it is waiting for {}",
                    format_duration(kPromotionTimeout), group.status.load().waiting_for.get_text());
}

}  // namespace pagepool
