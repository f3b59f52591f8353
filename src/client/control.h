#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"

// The control commands of a pagepool server, which reply with JSON.

namespace pagepool {

// Runs a command on a new connection. A reply that is not a bulk string becomes a JSON string.
Result<nlohmann::ordered_json> run_control_command(const ClientOptions& options,
                                                   const std::vector<std::string>& arguments);

// Receives the reply to POOL.STATUS, and returns false to stop waiting.
using StatusObserver = std::function<bool(const nlohmann::ordered_json&)>;

// Runs a command that may take any amount of time. Meanwhile it requests the status on a second
// connection after each `poll_interval`, and fails if that request does. After a failure with
// kOutcomeUnknown, the command may still complete on the server.
Result<nlohmann::ordered_json> run_long_command(const ClientOptions& options,
                                                const std::vector<std::string>& arguments,
                                                Duration poll_interval,
                                                const StatusObserver& observe_status = nullptr);

// Runs POOL.RESTART, and waits for its outcome for 2 minutes, or the options' timeout if longer.
Result<nlohmann::ordered_json> restart_server(const ClientOptions& options);

struct ResizeArguments {
  std::uint64_t target_bytes = 0;
  std::optional<Duration> timeout;
  std::optional<std::uint64_t> expected_generation;
  std::string request_id;
  bool is_dry_run = false;
  bool is_asynchronous = false;
  bool is_largest = false;  // The largest size that fits replaces `target_bytes`.
};

[[nodiscard]] std::vector<std::string> make_resize_command(const ResizeArguments& arguments);

// Describes a failed control command. Only the first three outcomes have a reason code.
struct ControlFailure {
  std::string outcome;  // refused, rolled_back, busy, unknown, unreachable or error
  std::string reason_code;
  Duration retry_after{};
  std::string message;
};

[[nodiscard]] ControlFailure classify_control_error(const Error& error);

}  // namespace pagepool
