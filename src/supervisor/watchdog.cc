#include "supervisor/watchdog.h"

#include <algorithm>
#include <utility>

namespace pagepool {
namespace {

// Longer than the sleep of an idle service.
constexpr Duration kSuspicionDelay = std::chrono::milliseconds(100);
// CPU time in the kernel and ThreadState::kLockWait count this many times less. A kill shortens
// neither.
constexpr int kKernelTimeDivisor = 10;
// An extended timeout applies for this multiple of its own length.
constexpr int kExtendedTimeoutLifetime = 60;
// A longer interval between two checks means that the caller was paused or had no CPU.
constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(100);
// Between the two probes of an early kill. A wake-up makes a process runnable within the call.
constexpr Duration kProbeInterval = std::chrono::milliseconds(4);
// The timeout of an early kill, to which a stall timeout adds what it has above the second value.
constexpr Duration kEarlyTimeout = kWatchdogInterval + kProbeInterval;
constexpr Duration kUsualStallTimeout = std::chrono::seconds(1);
// On an overloaded host every worker delays requests. This many probes take about 1 ms.
constexpr int kMaxProbesPerCheck = 32;

// The checkpointer is on it while writes wait for log space, and during a volume operation.
bool is_on_request_path(const ProcessObservation& process) {
  return get_stall_policy(process.kind).is_on_request_path ||
         (process.kind == ProcessKind::kCheckpointer && process.delays_requests);
}

}  // namespace

WatchdogActions Watchdog::check_processes(TimePoint now,
                                          std::span<const ProcessObservation> processes) {
  advance_clock(now);
  update_short_timeout();
  const auto count_processes = [this](ThreadState state) {
    return std::ranges::count_if(histories_, [state](const History& history) {
      return history.last_sample && history.last_sample->state == state;
    });
  };
  is_disk_congested_ = count_processes(ThreadState::kDiskWait) > 1;
  has_page_fault_queue_ = count_processes(ThreadState::kPageFault) > 2;
  const auto stopped_count = std::ranges::count_if(processes, &ProcessObservation::is_stopped);
  if (stopped_count > std::exchange(stopped_count_, stopped_count))
    early_kill_begin_ = std::max(early_kill_begin_, clock_ + kEarlyTimeout);
  // A gap in the checks can also be a wait for a CPU or the kernel, which stops no other process.
  const auto is_server_process = [](const ProcessObservation& process) {
    return process.kind != ProcessKind::kAttached;
  };
  if (2 * stopped_count > std::ranges::count_if(processes, is_server_process))
    early_kill_begin_ = std::max(early_kill_begin_, resumption_end_);
  probe_budget_ = kMaxProbesPerCheck;
  WatchdogActions actions;
  for (const ProcessObservation& process : processes) {
    check_process(process, actions);
    if (is_suspect(process.index) && !histories_[process.index].is_waiting_for_resource) {
      ++actions.stalled_count;
    }
  }
  return actions;
}

void Watchdog::advance_clock(TimePoint now) {
  const Duration elapsed = now - std::exchange(last_check_time_, now);
  clock_ += std::min(elapsed, kMaxCheckInterval);
  if (elapsed > kMaxCheckInterval && !histories_.empty()) {
    resumption_end_ = clock_ + stall_timeout_;
    early_kill_begin_ = std::max(early_kill_begin_, clock_ + kEarlyTimeout);
  }
  if (elapsed < std::max(stall_timeout_, 2 * kMaxCheckInterval)) return;
  // The caller was paused. The others may be resumed after it, so each gets a whole timeout.
  histories_.clear();
  short_timeout_end_.reset();
  recent_stalls_.clear();
}

// A request can meet several stalls in a row, so together they get little more than one timeout.
void Watchdog::update_short_timeout() {
  if (!short_timeout_end_) {
    if (get_recent_stall_duration() >= stall_timeout_) short_timeout_end_ = clock_ + stall_timeout_;
  } else if (clock_ >= *short_timeout_end_) {
    // Otherwise a slow step would get each successor killed, and so keep the timeout short.
    short_timeout_end_.reset();
    recent_stalls_.clear();
  }
}

Duration Watchdog::get_timeout(const ProcessObservation& process) const {
  const StallPolicy policy = get_stall_policy(process.kind);
  if (is_on_request_path(process) && short_timeout_end_) return stall_timeout_ / 4;
  return std::max(stall_timeout_ / (process.delays_requests ? policy.waiting_timeout_divisor : 1),
                  policy.min_timeout);
}

Duration Watchdog::get_running_timeout(ProcessKind kind) const {
  const auto entry = running_timeouts_.find(kind);
  const bool is_extended = entry != running_timeouts_.end() && clock_ < entry->second.end;
  return is_extended ? entry->second.timeout : stall_timeout_;
}

void Watchdog::check_process(const ProcessObservation& process, WatchdogActions& actions) {
  const StallPolicy policy = get_stall_policy(process.kind);
  if (process.index >= histories_.size()) histories_.resize(process.index + 1);
  History& history = histories_[process.index];
  if (!history.has_work || history.incarnation != process.incarnation ||
      history.progress_count != process.progress_count ||
      (!policy.keeps_work_until_progress && !process.has_work)) {
    history = {.incarnation = process.incarnation,
               .progress_count = process.progress_count,
               .has_work = process.has_work,
               .accounted_until = clock_};
    if (process.delays_requests) history.delay_begin = clock_;
    return;
  }
  if (probe_process(process, history, actions)) return;
  Duration timeout = get_timeout(process);
  if (!is_sample_due(history, timeout)) return;
  const bool was_woken = history.last_sample.has_value();
  account_sample(policy, sampler_(process.index), history);
  const ThreadState state = history.last_sample->state;
  if (state == ThreadState::kDumpingCore) return actions.core_dumps.push_back(process);
  if (state == ThreadState::kKilled)
    return actions.kills.push_back({process, state, history.stall_duration});
  if (!was_woken) {
    // Whoever had to wake the process may be the one that has stalled.
    actions.wakeups.push_back(process);
    return;
  }
  if (is_on_request_path(process) && !history.is_waiting_for_resource) {
    record_stall(history.stall_duration);
  }
  if (history.is_waiting_for_resource) timeout = std::max(timeout, stall_timeout_);
  const bool is_running = state == ThreadState::kRunnable;
  if (is_running) timeout = std::max(timeout, get_running_timeout(process.kind));
  if (history.stall_duration < timeout) return;
  actions.kills.push_back({process, state, history.stall_duration});
  // The successor repeats the step. If that is only long, and not endless, it must get to its end.
  if (is_running && policy.is_service) {
    running_timeouts_[process.kind] = {2 * timeout,
                                       clock_ + 2 * timeout * kExtendedTimeoutLifetime};
  }
}

// A healthy process that is woken between two probes is runnable, or has used CPU time.
bool Watchdog::probe_process(const ProcessObservation& process, History& history,
                             WatchdogActions& actions) {
  if (!process.delays_requests) {
    history.delay_begin = history.probed_cpu_time = std::nullopt;
    return false;
  }
  history.delay_begin = history.delay_begin.value_or(clock_);
  const Duration delay = clock_ - *history.delay_begin;
  const StallPolicy policy = get_stall_policy(process.kind);
  const Duration timeout = kEarlyTimeout + policy.early_kill_delay +
                           std::max(stall_timeout_ - kUsualStallTimeout, Duration::zero());
  // The kernel reports no freezer and no debugger, so any number of others may be paused too.
  const Duration kill_begin =
      std::max(early_kill_begin_, process.is_stopped ? Duration::zero() : resumption_end_);
  if (delay < timeout - kProbeInterval ||
      clock_ < std::max(history.next_probe_time, kill_begin - kProbeInterval))
    return false;
  if (!policy.is_service && !process.is_stopped && !history.probed_cpu_time && --probe_budget_ < 0)
    return false;

  const ThreadSample sample = sampler_(process.index);
  if (!policy.allows_early_kill(sample.state)) {
    history.probed_cpu_time.reset();
    history.next_probe_time = clock_ + delay;
    return false;
  }
  if (std::exchange(history.probed_cpu_time, sample.cpu_time) == sample.cpu_time &&
      clock_ >= kill_begin) {
    actions.kills.push_back({process, sample.state, delay});
    return true;
  }
  history.next_probe_time = clock_ + kProbeInterval;
  if (clock_ >= short_interval_time_) {
    short_interval_time_ = clock_ + kWatchdogInterval;
    actions.check_interval = kProbeInterval;
  }
  actions.wakeups.push_back(process);
  return false;
}

bool Watchdog::is_sample_due(const History& history, Duration timeout) const {
  const Duration elapsed = clock_ - history.accounted_until;
  if (!history.last_sample) return elapsed >= std::min(kSuspicionDelay, stall_timeout_ / 2);
  // On an overloaded machine every worker is in this state, and a sample takes 8 system calls.
  if (history.is_waiting_for_resource) return elapsed >= stall_timeout_ / 4;
  return elapsed >= std::min(stall_timeout_ / 8, timeout - history.stall_duration);
}

void Watchdog::account_sample(const StallPolicy& policy, ThreadSample sample,
                              History& history) const {
  const ThreadSample previous = std::exchange(history.last_sample, sample).value_or(sample);
  const Duration elapsed = clock_ - std::exchange(history.accounted_until, clock_);
  const auto was_in_state = [&](ThreadState state) {
    return sample.state == state || previous.state == state;
  };
  Duration stalled = elapsed;
  if (was_in_state(ThreadState::kReclaim)) {
    stalled = Duration::zero();  // Its successor would wait for the same memory.
  } else if (was_in_state(ThreadState::kRunnable)) {
    stalled = std::clamp(sample.cpu_time - previous.cpu_time, Duration::zero(), elapsed);
    const Duration kernel_time =
        std::clamp(sample.kernel_time - previous.kernel_time, Duration::zero(), stalled);
    stalled -= kernel_time - kernel_time / kKernelTimeDivisor;
  } else if (was_in_state(ThreadState::kLockWait) ||
             (was_in_state(ThreadState::kPageFault) && has_page_fault_queue_ &&
              policy.may_queue_for_page_faults)) {
    stalled = elapsed / kKernelTimeDivisor;
  } else if (was_in_state(ThreadState::kDiskWait) && (policy.is_service || is_disk_congested_)) {
    stalled = Duration::zero();  // Its successor would wait for the same disk.
  }
  history.stall_duration += stalled;
  history.is_waiting_for_resource = stalled < elapsed / 2;
}

void Watchdog::record_stall(Duration duration) {
  Duration begin = clock_ - duration;
  for (; !recent_stalls_.empty() && recent_stalls_.back().end >= begin; recent_stalls_.pop_back()) {
    begin = std::min(begin, recent_stalls_.back().begin);
  }
  recent_stalls_.push_back({begin, clock_});
}

// Returns for how long, within the last two timeouts, at least one server process was stalled.
Duration Watchdog::get_recent_stall_duration() {
  const Duration window_begin = clock_ - 2 * stall_timeout_;
  while (!recent_stalls_.empty() && recent_stalls_.front().end <= window_begin) {
    recent_stalls_.pop_front();
  }
  Duration total{};
  for (const Interval& stall : recent_stalls_)
    total += stall.end - std::max(stall.begin, window_begin);
  return total;
}

}  // namespace pagepool
