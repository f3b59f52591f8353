#include <cstring>

#include "access/write_fence.h"
#include "history/history_entry.h"
#include "pacing/delay_budget.h"
#include "protocol/request_parser.h"
#include "resize/resize_request.h"
#include "resize/resize_status.h"
#include "server/commands/arguments.h"
#include "server/commands/control_request.h"
#include "server/status/status_json.h"
#include "server/status/status_snapshot.h"

namespace pagepool {
namespace {

constexpr std::chrono::milliseconds kMaxResizeTimeout = std::chrono::hours(24);
constexpr Duration kWorkerCountTimeout = std::chrono::seconds(60);

Result<Duration> parse_resize_timeout(std::string_view text) {
  PAGEPOOL_ASSIGN(const std::uint64_t timeout_ms, parse_number_argument("TIMEOUT", text));
  if (timeout_ms == 0 || std::cmp_greater(timeout_ms, kMaxResizeTimeout.count())) {
    return make_error(ErrorCode::kInvalidArgument, "invalid TIMEOUT {}: expected 1 to {} ms",
                      timeout_ms, kMaxResizeTimeout.count());
  }
  return std::chrono::milliseconds(timeout_ms);
}

Result<ResizeRequest> parse_resize_arguments(Arguments arguments) {
  ResizeRequest resize;
  resize.is_largest = matches_keyword(arguments[1], "MAX");
  if (!resize.is_largest) {
    PAGEPOOL_ASSIGN(resize.size_bytes, parse_size(arguments[1]));
  }
  for (std::size_t index = 2; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const bool has_value = index + 1 < arguments.size();
    if (matches_keyword(option, "DRYRUN")) {
      resize.is_dry_run = true;
    } else if (matches_keyword(option, "NOWAIT")) {
      resize.is_asynchronous = true;
    } else if (has_value && matches_keyword(option, "TIMEOUT")) {
      PAGEPOOL_ASSIGN(resize.timeout, parse_resize_timeout(arguments[++index]));
    } else if (has_value && matches_keyword(option, "IFGENERATION")) {
      PAGEPOOL_ASSIGN(resize.expected_generation,
                      parse_number_argument("IFGENERATION", arguments[++index]));
    } else if (has_value && matches_keyword(option, "ID")) {
      PAGEPOOL_ASSIGN(resize.request_id, parse_request_id(arguments[++index]));
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "syntax error at {}: expected TIMEOUT ms, IFGENERATION n, ID id, DRYRUN "
                        "or NOWAIT",
                        quote_argument(option));
    }
  }
  return resize;
}

Result<ResizeRequest> parse_cancel_arguments(Arguments arguments) {
  ResizeRequest cancellation{.is_cancellation = true};
  if (arguments.size() == 1) return cancellation;
  if (arguments.size() != 3 || !matches_keyword(arguments[1], "ID")) {
    return make_error(ErrorCode::kInvalidArgument, "syntax error at {}: expected ID id",
                      quote_argument(arguments[1]));
  }
  PAGEPOOL_ASSIGN(cancellation.request_id, parse_request_id(arguments[2]));
  return cancellation;
}

CommandResult run_coordinator_request(Request& request,
                                      Result<ResizeRequest> (*parse_arguments)(Arguments)) {
  return run_control_request(
      request, ServiceId::kCoordinator, [&] { return parse_arguments(request.arguments); },
      [&](const ControlReply& reply) {
        return reply.code == ErrorCode::kOk ? request.write_bulk_string(reply.text.get_text())
                                            : request.write_error_line(reply.text.get_text());
      });
}

Status request_worker_count(CommandEnvironment& environment, std::string_view count_text) {
  ServerState& server = *environment.connections.server;
  PAGEPOOL_ASSIGN(const std::uint64_t count, parse_number_argument("worker count", count_text));
  if (count == 0 || count > server.max_worker_count.load()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid worker count {}: expected 1 to {}",
                      count, server.max_worker_count.load());
  }
  server.requested_worker_count.store(count);
  environment.report_worker_count_change();
  return {};
}

}  // namespace

CommandResult run_pool_status(Request& request) {
  return request.write_bulk_string(
      format_status_json(request.environment.shared, request.environment.connections));
}

CommandResult run_pool_pace(Request& request) {
  using std::chrono::microseconds;
  PAGEPOOL_ASSIGN(const std::uint64_t busy_us,
                  parse_number_argument("busy_microseconds", request.arguments[1]));
  const microseconds busy_time(std::min<std::uint64_t>(busy_us, kMaxChargedTime / microseconds(1)));
  DelayBudget budget(request.environment.shared.header->pacing, WorkKind::kBackup,
                     /*max_concurrency=*/1);
  return request.write_integer(budget.schedule_remote_slice(busy_time) / microseconds(1));
}

CommandResult run_info(Request& request) {
  return request.write_bulk_string(format_status_info(
      request.environment.shared, request.environment.connections, announce_role(request)));
}

CommandResult run_pool_processes(Request& request) {
  return request.write_bulk_string(
      format_processes_json(request.environment.shared, request.environment.connections));
}

CommandResult run_pool_history(Request& request) {
  return request.write_bulk_string(format_history(request.environment.shared));
}

CommandResult run_pool_resize(Request& request) {
  return run_coordinator_request(request, parse_resize_arguments);
}

CommandResult run_pool_cancel(Request& request) {
  return run_coordinator_request(request, parse_cancel_arguments);
}

// RequestState::operand is the deadline.
CommandResult run_pool_workers(Request& request) {
  RequestState& state = request.state.request;
  const std::uint64_t now_ns = get_time().time_since_epoch().count();
  if (state.step_index == 0) {
    PAGEPOOL_TRY(request.check_connection());
    PAGEPOOL_TRY(request_worker_count(request.environment, request.arguments[1]));
    state = {.step_index = 1, .operand = now_ns + kWorkerCountTimeout.count()};
  }
  const std::uint32_t requested_count =
      request.environment.connections.server->requested_worker_count.load();
  const std::uint32_t worker_count = count_workers(request.environment.shared);
  if (worker_count == requested_count) return request.write_ok();
  if (now_ns < state.operand) return CommandStatus::kPolling;
  return make_error(ErrorCode::kOutcomeUnknown,
                    "worker_count={} has not reached {} after {}; the server keeps trying, and "
                    "its log has the cause",
                    worker_count, requested_count, format_duration(kWorkerCountTimeout));
}

// RequestState::step_index is 1 plus the count of earlier failures, and `operand` the LSN to reach.
CommandResult run_pool_checkpoint(Request& request) {
  const CommandEnvironment& environment = request.environment;
  const LogState& log = environment.shared.header->log;
  RequestState& state = request.state.request;
  const std::uint64_t failure_count = log.failed_checkpoint_count.load();
  // A restart has forgotten the request.
  if (state.step_index == 0 || log.requested_checkpoint_lsn.load() < state.operand ||
      failure_count + 1 < state.step_index) {
    state = {.step_index = failure_count + 1,
             .operand = request_checkpoint(environment.shared, environment.waker)};
  }
  if (log.checkpointed_lsn.load() >= state.operand) return request.write_ok();
  if (failure_count < state.step_index) return CommandStatus::kPolling;
  return make_error(ErrorCode::kIo,
                    "the checkpoint failed: {}; the pages remain durable in the log",
                    std::strerror(log.checkpoint_errno.load()));
}

// RequestState::operand is the number of the first attempt that starts after this request.
CommandResult run_pool_restart(Request& request) {
  ServerState& server = *request.environment.connections.server;
  RequestState& state = request.state.request;
  if (state.step_index == 0) {
    PAGEPOOL_TRY(request.check_connection());
    state = {.step_index = 1, .operand = server.started_restart_number.load() + 1};
    return CommandStatus::kYielding;  // Commits the number, so a successor requests no other.
  }
  const ControlReply outcome = server.restart_outcome.load();
  if (outcome.value < state.operand) {
    server.requested_restart_number.store_maximum(state.operand);
    return CommandStatus::kPolling;
  }
  return outcome.code == ErrorCode::kOk ? request.write_bulk_string(outcome.text.get_text())
                                        : request.write_error_line(outcome.text.get_text());
}

}  // namespace pagepool
