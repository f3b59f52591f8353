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

Autoscaler::Autoscaler(Fleet fleet, const AutoscalerOptions& options,
                       std::function<void(const AutoscaleEvent&)> report_event)
    : fleet_(std::move(fleet)),
      options_(options),
      report_event_(std::move(report_event)),
      policy_(options.settings, fleet_.size()),
      previous_events_(fleet_.size()) {
  for (std::size_t index = 0; index < fleet_.size(); ++index) {
    threads_.emplace_back(
        [this, index](const std::stop_token& stop) { run_host_loop(index, stop); });
  }
}

Autoscaler::~Autoscaler() {
  for (std::jthread& thread : threads_) thread.request_stop();  // Before the first join.
}

void Autoscaler::run_host_loop(std::size_t host_index, const std::stop_token& stop) {
  std::mutex sleep_mutex;
  std::condition_variable_any stop_condition;
  while (!stop.stop_requested()) {
    poll_host(host_index, stop);
    std::unique_lock lock(sleep_mutex);
    stop_condition.wait_for(lock, stop, options_.poll_interval, [] { return false; });
  }
}

void Autoscaler::poll_host(std::size_t host_index, const std::stop_token& stop) {
  const Result<HostStatus> status = fetch_host_status(fleet_[host_index]);
  std::unique_lock lock(mutex_);
  if (stop.stop_requested()) return;
  if (!status) {
    policy_.record_unreachable(host_index);
    publish_event(host_index, {.type = classify_control_error(status.error()).outcome,
                               .message = status.error().message});
    return;
  }
  const std::uint64_t pool_bytes = status->pool_bytes;
  if (const auto regression = policy_.record_status(host_index, *status, SteadyClock::now())) {
    publish_event(host_index,
                  {.type = "regression",
                   .pool_bytes = pool_bytes,
                   .target_bytes = pool_bytes,
                   .message = *regression + "; the host may have lost acknowledged writes"});
  }
  const AutoscaleDecision decision = policy_.decide_size(host_index, SteadyClock::now());
  AutoscaleEvent event{.type = get_decision_type(pool_bytes, decision.target_bytes),
                       .reason_code = decision.reason_code,
                       .pool_bytes = pool_bytes,
                       .target_bytes = decision.target_bytes,
                       .message = decision.explanation};
  publish_event(host_index, event);
  if (decision.target_bytes == pool_bytes) return;
  if (options_.is_dry_run) {
    policy_.record_commit(host_index, SteadyClock::now());
    return;
  }
  lock.unlock();
  resize_host(host_index, status->generation, std::move(event), stop);
}

void Autoscaler::resize_host(std::size_t host_index, std::uint64_t generation, AutoscaleEvent event,
                             const std::stop_token& stop) {
  // The expected generation makes the server refuse a decision that another resize has outdated.
  const ResizeArguments arguments{
      .target_bytes = event.target_bytes,
      .expected_generation = generation,
      .request_id = fmt::format("autoscale-{}-{:08x}", event.reason_code, std::random_device()())};
  const SteadyClock::time_point start_time = SteadyClock::now();
  const Result<ordered_json> reply =
      run_long_command(fleet_[host_index], make_resize_command(arguments), std::chrono::seconds(1),
                       [&stop](const ordered_json&) { return !stop.stop_requested(); });
  const SteadyClock::time_point now = SteadyClock::now();
  const std::scoped_lock lock(mutex_);
  if (reply) {
    policy_.record_commit(host_index, now);
    event.type = "committed";
    event.message =
        fmt::format("generation {} after {}", generation + 1, format_duration(now - start_time));
  } else {
    const ControlFailure failure = classify_control_error(reply.error());
    const Duration backoff = policy_.record_failure(host_index, failure.retry_after, now);
    event.type = failure.outcome;
    event.reason_code = failure.reason_code;
    event.message =
        fmt::format("{}; the next attempt is in {}", failure.message, format_duration(backoff));
  }
  publish_event(host_index, std::move(event));
}

void Autoscaler::publish_event(std::size_t host_index, AutoscaleEvent event) {
  AutoscaleEvent& previous = previous_events_[host_index];
  if (event.type == previous.type && event.reason_code == previous.reason_code &&
      event.target_bytes == previous.target_bytes) {
    return;
  }
  event.address = format_socket_address(fleet_[host_index].address);
  report_event_(event);
  previous = std::move(event);
}

}  // namespace pagepool
