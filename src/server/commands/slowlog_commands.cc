#include <algorithm>
#include <nlohmann/json.hpp>

#include "latency/slow_log.h"
#include "protocol/request_parser.h"
#include "server/commands/arguments.h"
#include "server/commands/commands.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kDefaultSlowRequestCount = 10;

std::int64_t count_microseconds(Duration duration) {
  return duration / std::chrono::microseconds(1);
}

// Returns an empty string if the key is unknown or its volume was deleted.
std::string format_first_key(const VolumeTable& volumes, const SlowRequest& entry) {
  const std::optional<VolumeInfo> volume = volumes.get_volume(entry.first_key.volume_id);
  return volume ? fmt::format("{}:{}", volume->name, entry.first_key.page_number) : "";
}

// Clients expect exactly the six elements of Redis, so the causes are part of the arguments, and
// the process has the form of an address.
void write_slow_request(Request& request, const SlowRequest& entry) {
  std::vector<std::string> arguments = {
      get_request_kind_name(entry.kind), format_first_key(request.environment.volumes, entry),
      fmt::format("page_count={}", entry.page_count),
      fmt::format("waited_for={}", get_wait_cause_name(entry.cause)),
      fmt::format("wait_us={}", count_microseconds(entry.wait_time))};
  std::erase(arguments, "");
  if (const std::string_view activity = entry.resize_activity.get_text(); !activity.empty()) {
    arguments.push_back(fmt::format("resize_activity={}", activity));
  }
  request.write_array_header(6);
  request.write_integer(entry.id);
  request.write_integer(entry.unix_time / std::chrono::seconds(1));
  request.write_integer(count_microseconds(entry.duration));
  request.write_array_header(arguments.size());
  for (const std::string& argument : arguments) request.write_bulk_string(argument);
  request.write_bulk_string(fmt::format("pid:{}", entry.pid));
  request.write_bulk_string(get_role_name(entry.role));
}

Result<std::uint64_t> parse_slow_request_count(Arguments arguments) {
  if (arguments.size() < 3) return kDefaultSlowRequestCount;
  if (arguments[2] == "-1") return UINT64_MAX;
  return parse_number_argument("count", arguments[2]);
}

}  // namespace

CommandResult run_slowlog(Request& request) {
  LatencyState& state = request.environment.shared.header->latency;
  const std::string_view subcommand = request.arguments[1];
  if (matches_keyword(subcommand, "GET")) {
    PAGEPOOL_ASSIGN(const std::uint64_t max_count, parse_slow_request_count(request.arguments));
    std::vector<SlowRequest> entries = list_slow_requests(state);
    entries.resize(std::min(max_count, entries.size()));
    request.write_array_header(entries.size());
    for (const SlowRequest& entry : entries) write_slow_request(request, entry);
    return CommandStatus::kComplete;
  }
  if (request.arguments.size() == 2 && matches_keyword(subcommand, "LEN")) {
    return request.write_integer(list_slow_requests(state).size());
  }
  if (request.arguments.size() == 2 && matches_keyword(subcommand, "RESET")) {
    reset_slow_log(state);
    return request.write_ok();
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "syntax error at {}: expected GET [count], LEN or RESET",
                    quote_argument(request.arguments.back()));
}

CommandResult run_pool_slowlog(Request& request) {
  using nlohmann::ordered_json;
  const auto make_optional_text = [](std::string_view text) {
    return text.empty() ? ordered_json() : ordered_json(text);
  };
  ordered_json entries = ordered_json::array();
  for (const SlowRequest& entry : list_slow_requests(request.environment.shared.header->latency)) {
    entries.push_back(
        {{"id", entry.id},
         {"unix_time_ms", to_milliseconds(entry.unix_time)},
         {"duration_ms", static_cast<double>(count_microseconds(entry.duration)) / 1000},
         {"operation", get_request_kind_name(entry.kind)},
         {"key", make_optional_text(format_first_key(request.environment.volumes, entry))},
         {"page_count", entry.page_count},
         {"waited_for", get_wait_cause_name(entry.cause)},
         {"wait_ms", static_cast<double>(count_microseconds(entry.wait_time)) / 1000},
         {"resize_activity", make_optional_text(entry.resize_activity.get_text())},
         {"pid", entry.pid},
         {"role", get_role_name(entry.role)}});
  }
  return request.write_bulk_string(
      entries.dump(-1, ' ', /*ensure_ascii=*/false, ordered_json::error_handler_t::replace));
}

}  // namespace pagepool
