#include "fleet/autoscaler.h"

#include <condition_variable>
#include <nlohmann/json.hpp>
#include <random>

#include "client/control.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;
using SteadyClock = std::chrono::steady_clock;

Result<HostStatus> fetch_host_status(const ClientOptions& host) {
  PAGEPOOL_ASSIGN(const ordered_json status, run_control_command(host, {"POOL.STATUS"}));
  return parse_host_status(status);
}

const char* get_decision_type(std::uint64_t pool_bytes, std::uint64_t target_bytes) {
  if (target_bytes == pool_bytes) return "hold";
  return target_bytes > pool_bytes ? "grow" : "shrink";
}

}  // namespace

Autoscaler::Autoscaler(const AutoscalerOptions& options, AutoscaleMetrics& metrics,
                       std::function<void(const AutoscaleEvent&)> report_event)
    : options_(options),
      metrics_(metrics),
      report_event_(std::move(report_event)),
      policy_(options.settings, /*host_count=*/0) {}

Autoscaler::~Autoscaler() { remove_other_hosts({}); }

void Autoscaler::set_fleet(const Fleet& fleet) {
  {
    // The policy learns of all new hosts at once, and before it loses the old ones, so that it
    // never sees more of the budget free than the old or the new list leaves.
    const std::scoped_lock lock(mutex_);
    for (const FleetHost& listed : fleet) {
      Host& host = hosts_[format_socket_address(listed.address)];
      if (!host.thread.joinable()) {
        host.client = static_cast<const ClientOptions&>(listed);
        host.policy_index = policy_.add_host();
        host.thread =
            std::jthread([this, &host](const std::stop_token& stop) { run_host_loop(host, stop); });
      }
      policy_.set_held(host.policy_index, listed.is_held);
    }
  }
  remove_other_hosts(fleet);
}

void Autoscaler::remove_other_hosts(const Fleet& fleet) {
  // Moving nodes keeps the threads' references valid.
  std::map<std::string, Host> removed_hosts = std::exchange(hosts_, {});
  for (const FleetHost& listed : fleet) {
    hosts_.insert(removed_hosts.extract(format_socket_address(listed.address)));
  }
  for (auto& [address, host] : removed_hosts) host.thread.request_stop();
  for (auto& [address, host] : removed_hosts) {
    if (host.thread.joinable()) host.thread.join();
    metrics_.remove_host(address);
    const std::scoped_lock lock(mutex_);
    policy_.remove_host(host.policy_index);
  }
}

void Autoscaler::run_host_loop(Host& host, const std::stop_token& stop) {
  std::mutex sleep_mutex;
  std::condition_variable_any stop_condition;
  while (!stop.stop_requested()) {
    poll_host(host, stop);
    std::unique_lock lock(sleep_mutex);
    stop_condition.wait_for(lock, stop, options_.poll_interval, [] { return false; });
  }
}

void Autoscaler::poll_host(Host& host, const std::stop_token& stop) {
  const Result<HostStatus> status = fetch_host_status(host.client);
  if (status) cancel_grow_under_pressure(host, *status);
  std::unique_lock lock(mutex_);
  if (stop.stop_requested()) return;
  if (!status) {
    policy_.record_unreachable(host.policy_index);
    publish_event(host, {.type = classify_control_error(status.error()).outcome,
                         .message = status.error().message});
    return;
  }
  const std::uint64_t pool_bytes = status->pool_bytes;
  if (const auto regression =
          policy_.record_status(host.policy_index, *status, SteadyClock::now())) {
    publish_event(host, {.type = "regression",
                         .pool_bytes = pool_bytes,
                         .target_bytes = pool_bytes,
                         .message = *regression + "; the host may have lost acknowledged writes"});
  }
  const AutoscaleDecision decision = policy_.decide_size(host.policy_index, SteadyClock::now());
  AutoscaleEvent event{.type = get_decision_type(pool_bytes, decision.target_bytes),
                       .reason_code = decision.reason_code,
                       .pool_bytes = pool_bytes,
                       .target_bytes = decision.target_bytes,
                       .message = decision.explanation};
  publish_event(host, event);
  if (!decision.is_request) return;
  if (options_.is_dry_run) {
    policy_.record_commit(host.policy_index, SteadyClock::now());
    return;
  }
  lock.unlock();
  resize_host(host, status->generation, std::move(event), stop);
}

void Autoscaler::cancel_grow_under_pressure(Host& host, const HostStatus& status) {
  std::unique_lock lock(mutex_);
  const auto reason = policy_.decide_cancellation(host.policy_index, status, SteadyClock::now());
  if (!reason) return;
  publish_event(host, {.type = "cancel",
                       .reason_code = "memory_pressure",
                       .pool_bytes = status.pool_bytes,
                       .target_bytes = status.resize_target_bytes.value_or(0),
                       .message = *reason});
  lock.unlock();
  if (options_.is_dry_run) return;
  std::vector<std::string> command{"POOL.CANCEL"};
  if (!status.resize_request_id.empty())
    command.insert(command.end(), {"ID", status.resize_request_id});
  // If this fails, the next status shows the grow again, or a committed size to shrink.
  std::ignore = run_control_command(host.client, command);
}

void Autoscaler::resize_host(Host& host, std::uint64_t generation, AutoscaleEvent event,
                             const std::stop_token& stop) {
  // The expected generation makes the server refuse a decision that another resize has outdated.
  const ResizeArguments arguments{
      .target_bytes = event.target_bytes,
      .expected_generation = generation,
      .request_id = fmt::format("autoscale-{}-{:08x}", event.reason_code, std::random_device()())};
  const auto observe_status = [&](const ordered_json& fields) {
    if (const auto status = parse_host_status(fields)) cancel_grow_under_pressure(host, *status);
    return !stop.stop_requested();
  };
  const SteadyClock::time_point start_time = SteadyClock::now();
  const Result<ordered_json> reply = run_long_command(host.client, make_resize_command(arguments),
                                                      std::chrono::seconds(1), observe_status);
  const SteadyClock::time_point now = SteadyClock::now();
  const std::scoped_lock lock(mutex_);
  if (reply) {
    policy_.record_commit(host.policy_index, now);
    event.type = "committed";
    event.message = fmt::format("generation {} after {}",
                                generation + (event.target_bytes != event.pool_bytes ? 1 : 0),
                                format_duration(now - start_time));
  } else {
    if (reply.error().code == ErrorCode::kOutcomeUnknown)
      policy_.record_unknown_outcome(host.policy_index);
    const ControlFailure failure = classify_control_error(reply.error());
    const Duration backoff = policy_.record_failure(host.policy_index, failure.retry_after, now);
    event.type = failure.outcome;
    event.reason_code = failure.reason_code;
    event.message =
        fmt::format("{}; the next attempt is in {}", failure.message, format_duration(backoff));
  }
  publish_event(host, std::move(event));
}

void Autoscaler::publish_event(Host& host, AutoscaleEvent event) {
  event.address = format_socket_address(host.client.address);
  metrics_.record_event(event);
  AutoscaleEvent& previous = host.previous_event;
  if (event.type == previous.type && event.reason_code == previous.reason_code &&
      event.target_bytes == previous.target_bytes) {
    return;
  }
  report_event_(event);
  previous = std::move(event);
}

}  // namespace pagepool
