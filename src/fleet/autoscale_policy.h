#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/units.h"
#include "fleet/host_status.h"
#include "fleet/pool_demand.h"

namespace pagepool {

struct AutoscaleSettings {
  double target_miss_ratio = 0.05;
  // Each host's own limits apply too, and take precedence.
  std::uint64_t min_pool_bytes = kExtentSizeBytes;
  std::uint64_t max_pool_bytes = kTiB;
  std::optional<std::uint64_t> budget_bytes;  // For the sum of all pools.
  // A host is under memory pressure below this available memory, or above this stall ratio.
  std::uint64_t memory_reserve_bytes = 512 * kMiB;
  double pressure_threshold = 0.1;
  Duration cooldown = std::chrono::seconds(30);
  Duration shrink_delay = std::chrono::minutes(5);
  Duration pressure_hold = std::chrono::minutes(30);
  std::uint64_t max_concurrent_resizes = 32;
};

struct AutoscaleDecision {
  std::uint64_t target_bytes = 0;
  std::string reason_code;
  std::string explanation;
  // Whether to send a request. One for the current size keeps the host from growing back.
  bool is_request = false;
};

// Chooses the size of each pool of a fleet. It performs no I/O, reads no clock and is not
// thread-safe. All of its state can be rebuilt from status replies, so none is persisted.
class AutoscalePolicy {
 public:
  using TimePoint = DemandWindow::TimePoint;

  AutoscalePolicy(const AutoscaleSettings& settings, std::size_t host_count);

  // Returns the new host's index. Indexes count from 0 and are not reused.
  std::size_t add_host();
  void remove_host(std::size_t host_index) { hosts_.erase(host_index); }
  // A held host keeps its size, which counts against the budget.
  void set_held(std::size_t host_index, bool is_held) { hosts_.at(host_index).is_held = is_held; }

  // Returns the result of detect_regression() or detect_group_regression().
  std::optional<std::string> record_status(std::size_t host_index, const HostStatus& status,
                                           TimePoint now);
  void record_unreachable(std::size_t host_index);

  // Requires a status of the host. A decision to resize reserves its memory in the budget, and the
  // caller must answer it with record_commit() or record_failure().
  [[nodiscard]] AutoscaleDecision decide_size(std::size_t host_index, TimePoint now);
  // Returns the reason to cancel a grow that `status` shows in progress, whoever requested it.
  [[nodiscard]] std::optional<std::string> decide_cancellation(std::size_t host_index,
                                                               const HostStatus& status,
                                                               TimePoint now);
  void record_commit(std::size_t host_index, TimePoint now);
  // Returns the time until the next attempt.
  Duration record_failure(std::size_t host_index, Duration retry_after, TimePoint now);
  // Accompanies record_failure() if the request may still arrive. Its memory stays reserved until
  // the generation changes, because only then does the host refuse it.
  void record_unknown_outcome(std::size_t host_index);

 private:
  struct Host {
    std::optional<HostStatus> status;  // The latest reply.
    TimePoint status_time;
    bool is_held = false;
    bool was_polled = false;
    bool is_reachable = false;
    bool has_request_in_flight = false;
    std::uint64_t min_bytes = 0;
    std::uint64_t max_bytes = 0;
    PoolDemand demand;
    DemandWindow demand_window;
    // The target of the latest request, which may have committed, until the next status.
    std::uint64_t requested_bytes = 0;
    // The largest target of the unanswered requests that name the current generation.
    std::uint64_t unanswered_bytes = 0;
    Duration backoff{};
    TimePoint cooldown_end;
    TimePoint backoff_end;
    TimePoint pressure_hold_end;
  };

  struct Primary {
    HostStatus status;
    TimePoint term_time;  // When its term was first seen.
  };

  std::optional<std::string> record_primary(const Host& host, const HostStatus& status,
                                            TimePoint now);
  // A standby has no reads, but needs its primary's pool from the moment of a failover.
  [[nodiscard]] PoolDemand get_standby_demand(const Host& host, const HostStatus& status) const;
  [[nodiscard]] bool is_under_pressure(const HostStatus& status) const;
  [[nodiscard]] std::string describe_pressure(const HostStatus& status) const;
  // The largest size that the host's memory and recent pressure permit now.
  [[nodiscard]] std::uint64_t get_fitting_bytes(const Host& host, TimePoint now) const;
  // The same, but at least the size to which the host grows back by itself.
  [[nodiscard]] std::uint64_t get_growth_limit(const Host& host, TimePoint now) const;
  [[nodiscard]] std::uint64_t get_desired_bytes(const Host& host, TimePoint now) const;
  [[nodiscard]] std::uint64_t get_charged_bytes(const Host& host) const;
  [[nodiscard]] std::uint64_t sum_charged_bytes() const;
  [[nodiscard]] std::uint64_t get_budget_share(const Host& host, TimePoint now) const;

  [[nodiscard]] AutoscaleDecision relieve_pressure(const Host& host) const;
  [[nodiscard]] AutoscaleDecision follow_demand(const Host& host, TimePoint now) const;
  [[nodiscard]] AutoscaleDecision apply_budget(const Host& host, AutoscaleDecision proposal,
                                               TimePoint now) const;
  // Returns the reason code of what prevents a resize now, or nullptr.
  [[nodiscard]] const char* find_delay_reason(const Host& host, TimePoint now) const;

  AutoscaleSettings settings_;
  std::map<std::size_t, Host> hosts_;
  std::map<std::string, Primary> primaries_;  // The latest one of each group, by group name.
  std::size_t next_host_index_ = 0;
};

}  // namespace pagepool
