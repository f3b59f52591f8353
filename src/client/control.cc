#include "client/control.h"

#include <nlohmann/json.hpp>

namespace pagepool {
namespace {

using nlohmann::ordered_json;

Result<ordered_json> convert_to_json(const Reply& reply) {
  if (reply.type == ReplyType::kError) return convert_error_reply(reply.text);
  ordered_json value = reply.type == ReplyType::kBulkString
                           ? ordered_json::parse(reply.text, nullptr, /*allow_exceptions=*/false)
                           : ordered_json(reply.text);
  if (value.is_discarded()) {
    return make_error(ErrorCode::kProtocol, "the reply is not JSON: {:.100}", reply.text);
  }
  return value;
}

// Returns the value of `key` in text such as "BUSY reason_code=resizing retry_after_ms=100 ...".
std::string_view find_attribute(std::string_view text, std::string_view key) {
  const std::size_t key_offset = text.find(key);
  if (key_offset == std::string_view::npos) return {};
  text.remove_prefix(key_offset + key.size());
  return text.substr(0, text.find_first_of(" ,:;"));
}

Result<Reply> poll_until_reply(Client& client, const ClientOptions& options, Duration poll_interval,
                               const StatusObserver& observe_status) {
  while (true) {
    PAGEPOOL_ASSIGN(const bool has_reply, client.wait_for_reply(poll_interval));
    if (has_reply) return client.finish_command();
    PAGEPOOL_ASSIGN(const ordered_json status, run_control_command(options, {"POOL.STATUS"}));
    if (observe_status && !observe_status(status)) {
      return make_error(ErrorCode::kTimeout, "the client stopped waiting");
    }
  }
}

}  // namespace

Result<ordered_json> run_control_command(const ClientOptions& options,
                                         const std::vector<std::string>& arguments) {
  const auto deadline = std::chrono::steady_clock::now() + options.timeout;
  PAGEPOOL_ASSIGN(Client client, Client::connect(options));
  const auto remaining = std::chrono::ceil<std::chrono::duration<std::int64_t, std::centi>>(
      deadline - std::chrono::steady_clock::now());
  PAGEPOOL_ASSIGN(const Reply reply, client.send_command(arguments, remaining));
  return convert_to_json(reply);
}

Result<ordered_json> run_long_command(const ClientOptions& options,
                                      const std::vector<std::string>& arguments,
                                      Duration poll_interval,
                                      const StatusObserver& observe_status) {
  PAGEPOOL_ASSIGN(Client client, Client::connect(options));
  // The kernel accepts connections for a paused server, which would run the command much later.
  PAGEPOOL_TRY(client.run_command({"PING"}));
  PAGEPOOL_TRY(client.start_command(arguments));
  const Result<Reply> reply = poll_until_reply(client, options, poll_interval, observe_status);
  if (reply) return convert_to_json(*reply);
  return make_error(ErrorCode::kOutcomeUnknown, "the outcome of {} is unknown: {}",
                    arguments.front(), reply.error().message);
}

Result<ordered_json> restart_server(const ClientOptions& options) {
  constexpr Duration kMinTimeout = std::chrono::minutes(2);
  PAGEPOOL_ASSIGN(Client client, Client::connect(options));
  PAGEPOOL_TRY(client.run_command({"PING"}));
  // A second connection could not observe the server, whose address may change.
  const Result<Reply> reply =
      client.send_command({"POOL.RESTART"}, std::max(options.timeout, kMinTimeout));
  if (reply) return convert_to_json(*reply);
  return make_error(ErrorCode::kOutcomeUnknown, "the outcome of POOL.RESTART is unknown: {}",
                    reply.error().message);
}

std::vector<std::string> make_resize_command(const ResizeArguments& arguments) {
  std::vector<std::string> command{
      "POOL.RESIZE", arguments.is_largest ? "MAX" : std::to_string(arguments.target_bytes)};
  if (arguments.timeout) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(*arguments.timeout);
    command.insert(command.end(), {"TIMEOUT", std::to_string(timeout.count())});
  }
  if (arguments.expected_generation) {
    command.insert(command.end(), {"IFGENERATION", std::to_string(*arguments.expected_generation)});
  }
  if (!arguments.request_id.empty()) command.insert(command.end(), {"ID", arguments.request_id});
  if (arguments.is_dry_run) command.emplace_back("DRYRUN");
  if (arguments.is_asynchronous) command.emplace_back("NOWAIT");
  return command;
}

ControlFailure classify_control_error(const Error& error) {
  ControlFailure failure{.outcome = "error", .message = error.message};
  if (error.code == ErrorCode::kOutcomeUnknown) {
    failure.outcome = "unknown";
  } else if (error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnavailable) {
    failure.outcome = "unreachable";
  } else if (error.code == ErrorCode::kBusy) {
    failure.outcome = "busy";
    if (error.message.starts_with("REFUSED")) failure.outcome = "refused";
    if (error.message.starts_with("ROLLEDBACK")) failure.outcome = "rolled_back";
    failure.reason_code = find_attribute(error.message, "reason_code=");
    failure.retry_after =
        parse_duration(fmt::format("{}ms", find_attribute(error.message, "retry_after_ms=")))
            .value_or(Duration::zero());
  }
  return failure;
}

}  // namespace pagepool
