#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"
#include "supervisor/thread_sample.h"

namespace pagepool {

inline constexpr Duration kAttachedStallTimeout = std::chrono::seconds(2);

enum class ProcessKind : std::uint8_t {
  kWorker,
  kWalWriter,
  kCheckpointer,
  kCoordinator,
  kAttached,
  kAuxiliary
};

// The watchdog's rules for one kind of process. docs/processes.md has their reasons.
struct StallPolicy {
  [[nodiscard]] constexpr bool allows_early_kill(ThreadState state) const {
    return state == ThreadState::kKilled ||
           (state == ThreadState::kStopped && is_killed_early_if_stopped) ||
           (state == ThreadState::kSleeping && is_killed_early_if_sleeping);
  }

  Duration min_timeout{};
  int waiting_timeout_divisor = 1;  // Applies while a request waits for it.
  // Every request needs it. Consecutive stalls then share one timeout.
  bool is_on_request_path = false;
  // Its successor repeats the same step, and waits for the same disk.
  bool is_service = false;
  // Both apply while a request waits for it.
  bool is_killed_early_if_stopped = false;
  bool is_killed_early_if_sleeping = false;
  Duration early_kill_delay{};
  bool may_queue_for_page_faults = true;
  bool keeps_work_until_progress = true;
};

[[nodiscard]] constexpr StallPolicy get_stall_policy(ProcessKind kind) {
  constexpr auto kPolicies = std::to_array<StallPolicy>({
      // kWorker
      {.is_on_request_path = true,
       .is_killed_early_if_stopped = true,
       .is_killed_early_if_sleeping = true,
       .may_queue_for_page_faults = false},
      // kWalWriter: every connection builds a backlog, which a busy host needs time to work off.
      {.waiting_timeout_divisor = 2,
       .is_on_request_path = true,
       .is_service = true,
       .is_killed_early_if_stopped = true,
       .is_killed_early_if_sleeping = true},
      // kCheckpointer
      {.is_service = true, .is_killed_early_if_stopped = true, .is_killed_early_if_sleeping = true},
      // kCoordinator: no page request needs it.
      {.is_service = true, .is_killed_early_if_stopped = true},
      // kAttached: it belongs to the user, so only a resize that is still waiting justifies a kill.
      {.min_timeout = kAttachedStallTimeout, .keeps_work_until_progress = false},
      // kAuxiliary: the tls_proxy is resumed instead, before the end of a lease.
      {.min_timeout = kAttachedStallTimeout,
       .is_killed_early_if_stopped = true,
       .early_kill_delay = std::chrono::milliseconds(150)},
  });
  return kPolicies.at(static_cast<std::size_t>(kind));
}

}  // namespace pagepool
