#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "layout/pacing_state.h"

namespace pagepool {

// Background work runs for one slice and then sleeps, so that a process that was woken on the same
// CPU, whatever its priority, waits less than a disk read takes.
inline constexpr Duration kWorkSlice = std::chrono::microseconds(400);
inline constexpr Duration kSlicePause = std::chrono::microseconds(20);

// Every job gets this concurrency however busy the host is, so that it ends.
inline constexpr double kMinConcurrency = 1.0 / 16;
// A longer slice was stalled or stopped, and must not suspend the job for a multiple of that time.
inline constexpr Duration kMaxChargedTime = std::chrono::milliseconds(100);

// One background job's share of the delay that requests may suffer. The share is a *concurrency*:
// the average number of the job's threads that run, or of its disk requests in flight. Below 1 it
// is a duty cycle. It is the DelayController's limit, raised by the job's urgency. Under memory
// pressure, the jobs of a shrink have no limit.
//
// A `run_step` calls acquire_slice() before its work and charge_time() after it. A thread that may
// sleep calls wait_for_slice() between pieces of work. acquire_slice() and charge_time() belong to
// one thread; the other functions are thread-safe.
class DelayBudget {
 public:
  // `max_concurrency` is what the job uses on an idle host. `state` must outlive the budget.
  DelayBudget(PacingState& state, WorkKind kind, double max_concurrency);

  // Guarantees the share `urgency` (0 to 1) of `max_concurrency`, whatever requests suffer. A job
  // raises it as its slack, such as free log space, runs out.
  void set_urgency(double urgency);
  // Guarantees the concurrency with which the job ends halfway between its start and `deadline`,
  // given the time charged for `completed_share` (0 to 1). Call it as the job advances.
  void report_progress(double completed_share, TimePoint deadline);

  [[nodiscard]] double get_concurrency() const;
  // Returns how many threads or disk requests the job may have at once: at least 1.
  [[nodiscard]] std::uint32_t get_depth() const;

  // Returns zero if the job may now work for a slice or start a disk request, and otherwise the
  // time after which to ask again.
  [[nodiscard]] Duration acquire_slice();
  // Charges the duration of a slice, or the time that a disk request was in flight.
  void charge_time(Duration busy_time);

  // Charges `busy_time`, and sleeps until thread `thread_index` of the job may continue or
  // `should_stop` returns true. Threads from get_depth() on do not continue, so they must hold no
  // work, and `should_stop` must also report that the others have taken the last of it.
  void wait_for_slice(std::uint32_t thread_index, Duration busy_time,
                      const std::function<bool()>& should_stop);

  // For a job in a process that cannot read the limit. Charges `busy_time`, and returns the pause
  // before the job's next slice.
  [[nodiscard]] Duration schedule_remote_slice(Duration busy_time);

 private:
  void count_busy_time(Duration busy_time);

  PacingState& state_;
  WorkKind kind_;
  double max_concurrency_;
  TimePoint start_time_;
  Atomic<double> urgent_concurrency_;
  Atomic<double> deadline_concurrency_;
  Atomic<std::int64_t> charged_nanoseconds_;
  // The charged time that the concurrency has not covered by `debt_time_`. Negative for credit.
  Duration debt_{};
  TimePoint debt_time_;
};

}  // namespace pagepool
