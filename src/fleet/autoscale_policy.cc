#include "fleet/autoscale_policy.h"

#include <algorithm>

namespace pagepool {
namespace {

constexpr std::uint64_t kPressureShrinkDivisor = 4;
constexpr Duration kMinBackoff = std::chrono::seconds(1);
constexpr Duration kMaxBackoff = std::chrono::minutes(10);

// With the padding of PoolDemand, this is the hysteresis: demand has to move by 10% in either
// direction before a resize is followed by another.
bool is_significant_shrink(std::uint64_t pool_bytes, std::uint64_t target_bytes) {
  return target_bytes < pool_bytes - pool_bytes / 10;
}

// Returns reads per second, or nothing if a restart has reset the counters.
std::optional<double> compute_read_rate(const HostStatus& previous, const HostStatus& current,
                                        Duration interval) {
  const std::uint64_t previous_count = previous.hit_count + previous.miss_count;
  const std::uint64_t current_count = current.hit_count + current.miss_count;
  if (current_count < previous_count || interval <= Duration::zero()) return std::nullopt;
  return static_cast<double>(current_count - previous_count) / to_seconds(interval);
}

}  // namespace

AutoscalePolicy::AutoscalePolicy(const AutoscaleSettings& settings, std::size_t host_count)
    : settings_(settings) {
  while (hosts_.size() < host_count) add_host();
}

std::size_t AutoscalePolicy::add_host() {
  hosts_.emplace(next_host_index_, Host());
  return next_host_index_++;
}

std::optional<std::string> AutoscalePolicy::record_primary(const Host& host,
                                                           const HostStatus& status,
                                                           TimePoint now) {
  Primary& primary = primaries_.try_emplace(status.group, Primary{status, now}).first->second;
  // Hosts are polled concurrently, so this reply may be from before that term.
  if (status.term < primary.status.term && host.status_time < primary.term_time)
    return std::nullopt;
  if (status.term != primary.status.term) primary.term_time = now;
  return detect_group_regression(std::exchange(primary.status, status), status);
}

std::optional<std::string> AutoscalePolicy::record_status(std::size_t host_index,
                                                          const HostStatus& status, TimePoint now) {
  Host& host = hosts_.at(host_index);
  std::optional<std::string> regression;
  if (host.status) regression = detect_regression(*host.status, status);
  if (status.role == "primary") {
    if (auto group_regression = record_primary(host, status, now))
      regression = std::move(group_regression);
  }
  if (regression) host = {.is_held = host.is_held};

  const auto clamp_to_host_limits = [&status](std::uint64_t size_bytes) {
    size_bytes = round_down(std::min(size_bytes, status.max_pool_bytes), kExtentSizeBytes);
    return std::max(size_bytes, round_up(status.min_pool_bytes, kExtentSizeBytes));
  };
  host.max_bytes = clamp_to_host_limits(settings_.max_pool_bytes);
  host.min_bytes = std::min(
      host.max_bytes, clamp_to_host_limits(round_up(settings_.min_pool_bytes, kExtentSizeBytes)));

  const std::optional<double> reads_per_second =
      host.status ? compute_read_rate(*host.status, status, now - host.status_time) : std::nullopt;
  host.demand = status.group.empty() || status.role == "primary"
                    ? estimate_demand(status, reads_per_second, settings_.target_miss_ratio,
                                      host.min_bytes, host.max_bytes)
                    : get_standby_demand(host, status);
  // An operator or a second autoscaler may have resized the pool. Their decision, and the time in
  // which this process saw nothing, count as demand for the current size.
  const bool was_resized = host.status && host.status->generation != status.generation;
  const bool was_grown_by_another =
      was_resized && status.get_requested_bytes() > host.status->get_requested_bytes() &&
      status.pool_bytes != host.requested_bytes;
  if (!host.is_reachable || was_grown_by_another) {
    host.demand_window.add_sample(now, status.get_requested_bytes(), settings_.shrink_delay);
  }
  host.demand_window.add_sample(now, host.demand.padded_bytes, settings_.shrink_delay);
  if (was_resized) {
    host.cooldown_end = now + settings_.cooldown;
    host.unanswered_bytes = 0;
  }
  if (is_under_pressure(status)) host.pressure_hold_end = now + settings_.pressure_hold;
  host.status = status;
  host.status_time = now;
  host.was_polled = true;
  host.is_reachable = true;
  host.requested_bytes = 0;
  return regression;
}

PoolDemand AutoscalePolicy::get_standby_demand(const Host& host, const HostStatus& status) const {
  PoolDemand demand{status.get_requested_bytes(), status.get_requested_bytes(),
                    "no primary of its group answers"};
  for (const auto& [index, other] : hosts_) {
    if (other.is_reachable && other.status->group == status.group &&
        other.status->role == "primary") {
      demand = other.demand;
      demand.explanation = "on its group's primary, " + demand.explanation;
    }
  }
  demand.required_bytes = std::clamp(demand.required_bytes, host.min_bytes, host.max_bytes);
  demand.padded_bytes = std::clamp(demand.padded_bytes, host.min_bytes, host.max_bytes);
  return demand;
}

void AutoscalePolicy::record_unreachable(std::size_t host_index) {
  hosts_.at(host_index).was_polled = true;
  hosts_.at(host_index).is_reachable = false;
}

AutoscaleDecision AutoscalePolicy::decide_size(std::size_t host_index, TimePoint now) {
  Host& host = hosts_.at(host_index);
  const std::uint64_t pool_bytes = host.status->pool_bytes;
  if (host.is_held) return {pool_bytes, "held", "the hosts file marks this host with hold"};
  const bool has_pressure = is_under_pressure(*host.status);
  AutoscaleDecision decision = has_pressure ? relieve_pressure(host) : follow_demand(host, now);
  if (settings_.budget_bytes) decision = apply_budget(host, std::move(decision), now);
  const std::uint64_t requested_bytes = host.status->get_requested_bytes();
  if (requested_bytes > pool_bytes && !has_pressure) {
    if (decision.target_bytes >= requested_bytes) {
      return {
          pool_bytes, "growing_back",
          fmt::format("the host has shrunk under memory pressure, and grows back to {} by itself",
                      format_size(requested_bytes))};
    }
    decision.target_bytes = std::min(decision.target_bytes, get_fitting_bytes(host, now));
  } else if (decision.target_bytes == pool_bytes) {
    return decision;
  }
  if (const char* delay_reason = find_delay_reason(host, now)) {
    return {pool_bytes, delay_reason,
            fmt::format("the resize to {} is delayed; {}", format_size(decision.target_bytes),
                        decision.explanation)};
  }
  host.has_request_in_flight = true;
  host.requested_bytes = decision.target_bytes;
  decision.is_request = true;
  return decision;
}

std::optional<std::string> AutoscalePolicy::decide_cancellation(std::size_t host_index,
                                                                const HostStatus& status,
                                                                TimePoint now) {
  if (status.resize_target_bytes <= status.pool_bytes || !is_under_pressure(status)) return {};
  if (hosts_.at(host_index).is_held) return {};
  // The rollback ends the pressure before the next record_status().
  hosts_.at(host_index).pressure_hold_end = now + settings_.pressure_hold;
  return describe_pressure(status);
}

void AutoscalePolicy::record_commit(std::size_t host_index, TimePoint now) {
  Host& host = hosts_.at(host_index);
  host.has_request_in_flight = false;
  host.backoff = Duration::zero();
  host.cooldown_end = now + settings_.cooldown;
}

Duration AutoscalePolicy::record_failure(std::size_t host_index, Duration retry_after,
                                         TimePoint now) {
  Host& host = hosts_.at(host_index);
  host.has_request_in_flight = false;
  host.backoff =
      std::min(std::max({2 * host.backoff, settings_.cooldown, kMinBackoff}), kMaxBackoff);
  host.backoff_end = now + std::max(host.backoff, retry_after);
  return host.backoff_end - now;
}

void AutoscalePolicy::record_unknown_outcome(std::size_t host_index) {
  Host& host = hosts_.at(host_index);
  host.unanswered_bytes = std::max(host.unanswered_bytes, host.requested_bytes);
}

bool AutoscalePolicy::is_under_pressure(const HostStatus& status) const {
  return status.memory_pressure_percent > settings_.pressure_threshold * 100 ||
         status.available_memory_bytes < settings_.memory_reserve_bytes;
}

std::string AutoscalePolicy::describe_pressure(const HostStatus& status) const {
  return fmt::format(
      "the host has {} available (reserve {}) and {:.1f}% memory pressure "
      "(threshold {:.1f}%)",
      format_size(status.available_memory_bytes), format_size(settings_.memory_reserve_bytes),
      status.memory_pressure_percent, settings_.pressure_threshold * 100);
}

std::uint64_t AutoscalePolicy::get_fitting_bytes(const Host& host, TimePoint now) const {
  if (now < host.pressure_hold_end) return host.status->pool_bytes;
  // Leaves twice the reserve, more than the server's own, and 1/16 of the rest for page tables and
  // descriptors, so that a grow does not itself cause a shrink.
  const std::uint64_t spare_bytes = subtract_saturating(
      host.status->available_memory_bytes,
      std::max(2 * settings_.memory_reserve_bytes, host.status->memory_reserve_bytes * 5 / 4));
  return host.status->pool_bytes + round_down(spare_bytes - spare_bytes / 16, kExtentSizeBytes);
}

std::uint64_t AutoscalePolicy::get_growth_limit(const Host& host, TimePoint now) const {
  return std::max(get_fitting_bytes(host, now), host.status->get_requested_bytes());
}

std::uint64_t AutoscalePolicy::get_desired_bytes(const Host& host, TimePoint now) const {
  const std::uint64_t peak_bytes = host.demand_window.get_peak_bytes();
  return std::min(std::clamp(peak_bytes, host.min_bytes, host.max_bytes),
                  get_growth_limit(host, now));
}

AutoscaleDecision AutoscalePolicy::relieve_pressure(const Host& host) const {
  const HostStatus& status = *host.status;
  const std::uint64_t released_bytes =
      std::max(status.pool_bytes / kPressureShrinkDivisor,
               subtract_saturating(settings_.memory_reserve_bytes, status.available_memory_bytes));
  const std::uint64_t target_bytes =
      round_down(subtract_saturating(status.pool_bytes, released_bytes), kExtentSizeBytes);
  return {std::min(std::max(target_bytes, host.min_bytes), status.pool_bytes), "memory_pressure",
          describe_pressure(status)};
}

AutoscaleDecision AutoscalePolicy::follow_demand(const Host& host, TimePoint now) const {
  const std::uint64_t pool_bytes = host.status->get_requested_bytes();
  const std::uint64_t desired_bytes = get_desired_bytes(host, now);
  const bool is_within_limits = pool_bytes >= host.min_bytes && pool_bytes <= host.max_bytes;
  if (!is_within_limits && desired_bytes != pool_bytes) {
    return {desired_bytes, "size_limit",
            fmt::format("the size must be from {} to {}", format_size(host.min_bytes),
                        format_size(host.max_bytes))};
  }
  const auto decide = [&](std::uint64_t target_bytes, const char* reason_code,
                          const std::string& detail = "") {
    return AutoscaleDecision{target_bytes, reason_code, host.demand.explanation + detail};
  };
  if (host.demand.required_bytes > pool_bytes) {
    if (desired_bytes > pool_bytes) return decide(desired_bytes, "above_target");
    if (now < host.pressure_hold_end) {
      return decide(pool_bytes, "pressure_hold",
                    ", but the host was under memory pressure recently");
    }
    return decide(
        pool_bytes, "host_memory",
        ", but the available memory is " + format_size(host.status->available_memory_bytes));
  }
  const std::string window_text = format_duration(settings_.shrink_delay);
  if (is_significant_shrink(pool_bytes, desired_bytes)) {
    return decide(
        desired_bytes, "below_target",
        fmt::format("; {} sufficed for the last {}", format_size(desired_bytes), window_text));
  }
  if (is_significant_shrink(pool_bytes, host.demand.padded_bytes)) {
    return decide(pool_bytes, "shrink_delay", "; a shrink requires low demand for " + window_text);
  }
  return decide(pool_bytes, "steady");
}

std::uint64_t AutoscalePolicy::get_charged_bytes(const Host& host) const {
  if (!host.status) return *settings_.budget_bytes / hosts_.size();
  return std::max({host.status->get_requested_bytes(), host.status->resize_target_bytes.value_or(0),
                   host.requested_bytes, host.unanswered_bytes});
}

std::uint64_t AutoscalePolicy::sum_charged_bytes() const {
  std::uint64_t charged_bytes = 0;
  for (const auto& [index, host] : hosts_) charged_bytes += get_charged_bytes(host);
  return charged_bytes;
}

// Unreachable and held hosts keep what they have, and within the budget so do those that are to
// grow back. The others get their minimum, and divide the rest in proportion to what they desire
// above it.
std::uint64_t AutoscalePolicy::get_budget_share(const Host& host, TimePoint now) const {
  const auto get_claim_bytes = [&](const Host& claimant) {
    return subtract_saturating(get_desired_bytes(claimant, now), claimant.min_bytes);
  };
  const bool is_over_budget = sum_charged_bytes() > *settings_.budget_bytes;
  const auto is_resizable = [&](const Host& other) {
    return other.is_reachable && !other.is_held &&
           (is_over_budget || other.status->get_requested_bytes() == other.status->pool_bytes);
  };
  if (!is_resizable(host)) return get_charged_bytes(host);
  std::uint64_t divisible_bytes = *settings_.budget_bytes;
  std::uint64_t claimed_bytes = 0;
  for (const auto& [index, other] : hosts_) {
    divisible_bytes = subtract_saturating(
        divisible_bytes, is_resizable(other) ? other.min_bytes : get_charged_bytes(other));
    if (is_resizable(other)) claimed_bytes += get_claim_bytes(other);
  }
  if (claimed_bytes <= divisible_bytes) return host.min_bytes + get_claim_bytes(host);
  const std::uint64_t step_count = (get_claim_bytes(host) / kExtentSizeBytes) *
                                   (divisible_bytes / kExtentSizeBytes) /
                                   divide_rounding_up(claimed_bytes, kExtentSizeBytes);
  return host.min_bytes + step_count * kExtentSizeBytes;
}

AutoscaleDecision AutoscalePolicy::apply_budget(const Host& host, AutoscaleDecision proposal,
                                                TimePoint now) const {
  const std::uint64_t pool_bytes = host.status->get_requested_bytes();
  if (!std::ranges::all_of(hosts_, [](const auto& entry) { return entry.second.was_polled; })) {
    if (proposal.target_bytes <= pool_bytes) return proposal;
    return {pool_bytes, "budget", "the sizes of the other pools are not known yet"};
  }
  if (host.unanswered_bytes > pool_bytes && proposal.target_bytes >= pool_bytes &&
      host.unanswered_bytes <= std::min(host.max_bytes, get_growth_limit(host, now))) {
    return {host.unanswered_bytes, "budget",
            "an unanswered grow to this size has reserved the memory, so it is repeated"};
  }
  const std::uint64_t charged_bytes = sum_charged_bytes();
  const std::uint64_t share_bytes = get_budget_share(host, now);
  std::uint64_t limit_bytes = share_bytes;
  if (charged_bytes <= *settings_.budget_bytes && !is_significant_shrink(pool_bytes, share_bytes)) {
    limit_bytes = std::max(share_bytes, pool_bytes);
  }
  // Other pools shrink before this one takes their memory.
  const std::uint64_t free_bytes = subtract_saturating(*settings_.budget_bytes, charged_bytes);
  limit_bytes = std::min(limit_bytes, std::max(pool_bytes, host.unanswered_bytes) +
                                          round_down(free_bytes, kExtentSizeBytes));
  if (proposal.target_bytes <= limit_bytes) return proposal;
  return {limit_bytes, "budget",
          fmt::format("{}; the fleet uses {} of its {} budget, and this host's share is {}",
                      host.demand.explanation, format_size(charged_bytes),
                      format_size(*settings_.budget_bytes), format_size(share_bytes))};
}

const char* AutoscalePolicy::find_delay_reason(const Host& host, TimePoint now) const {
  if (host.status->resize_target_bytes) return "resize_in_progress";
  if (now < host.backoff_end) return "backoff";
  if (now < host.cooldown_end) return "cooldown";
  const auto in_flight_count = std::ranges::count_if(
      hosts_, [](const auto& entry) { return entry.second.has_request_in_flight; });
  return static_cast<std::uint64_t>(in_flight_count) >= settings_.max_concurrent_resizes
             ? "concurrency_limit"
             : nullptr;
}

}  // namespace pagepool
