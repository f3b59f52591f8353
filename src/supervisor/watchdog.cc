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

bool is_on_request_path(ProcessKind kind) {
  return kind == ProcessKind::kWorker || kind == ProcessKind::kWalWriter;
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
  WatchdogActions actions;
  for (const ProcessObservation& process : processes) {
    check_process(process, get_timeout(process), actions);
    if (is_suspect(process.index) && !histories_[process.index].is_waiting_for_resource) {
      ++actions.stalled_count;
    }
  }
  return actions;
}

void Watchdog::advance_clock(TimePoint now) {
  const Duration elapsed = now - std::exchange(last_check_time_, now);
  clock_ += std::min(elapsed, 2 * kMaxWatchdogInterval);
  if (elapsed < std::max(stall_timeout_, 4 * kMaxWatchdogInterval)) return;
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
  if (is_on_request_path(process.kind)) {
    if (short_timeout_end_) return stall_timeout_ / 4;
    // Every connection builds a backlog then, and a busy host needs time to work that off.
    return process.blocks_all_writers ? stall_timeout_ / 2 : stall_timeout_;
  }
  return is_service(process.kind) ? stall_timeout_
                                  : std::max(stall_timeout_, kAttachedStallTimeout);
}

Duration Watchdog::get_running_timeout(ProcessKind kind) const {
  const auto entry = running_timeouts_.find(kind);
  const bool is_extended = entry != running_timeouts_.end() && clock_ < entry->second.end;
  return is_extended ? entry->second.timeout : stall_timeout_;
}

void Watchdog::check_process(const ProcessObservation& process, Duration timeout,
                             WatchdogActions& actions) {
  if (process.index >= histories_.size()) histories_.resize(process.index + 1);
  History& history = histories_[process.index];
  if (!history.has_work || history.incarnation != process.incarnation ||
      history.progress_count != process.progress_count ||
      (process.kind == ProcessKind::kAttached && !process.has_work)) {
    history = {.incarnation = process.incarnation,
               .progress_count = process.progress_count,
               .has_work = process.has_work,
               .accounted_until = clock_};
    return;
  }
  if (!is_sample_due(history, timeout)) return;
  const bool was_woken = history.last_sample.has_value();
  account_sample(process.kind, sampler_(process.index), history);
  const ThreadState state = history.last_sample->state;
  if (state == ThreadState::kDumpingCore) return actions.core_dumps.push_back(process);
  if (!was_woken) {
    // Whoever had to wake the process may be the one that has stalled.
    actions.wakeups.push_back(process);
    return;
  }
  if (is_on_request_path(process.kind) && !history.is_waiting_for_resource) {
    record_stall(history.stall_duration);
  }
  if (history.is_waiting_for_resource) timeout = std::max(timeout, stall_timeout_);
  const bool is_running = state == ThreadState::kRunnable;
  if (is_running) timeout = std::max(timeout, get_running_timeout(process.kind));
  if (history.stall_duration < timeout) return;
  actions.kills.push_back({process, state, history.stall_duration});
  // The successor repeats the step. If that is only long, and not endless, it must get to its end.
  if (is_running && is_service(process.kind)) {
    running_timeouts_[process.kind] = {2 * timeout,
                                       clock_ + 2 * timeout * kExtendedTimeoutLifetime};
  }
}

bool Watchdog::is_sample_due(const History& history, Duration timeout) const {
  const Duration elapsed = clock_ - history.accounted_until;
  if (!history.last_sample) return elapsed >= std::min(kSuspicionDelay, stall_timeout_ / 2);
  // On an overloaded machine every worker is in this state, and a sample takes 8 system calls.
  if (history.is_waiting_for_resource) return elapsed >= stall_timeout_ / 4;
  return elapsed >= std::min(stall_timeout_ / 8, timeout - history.stall_duration);
}

void Watchdog::account_sample(ProcessKind kind, ThreadSample sample, History& history) const {
  const ThreadSample previous = std::exchange(history.last_sample, sample).value_or(sample);
  const Duration elapsed = clock_ - std::exchange(history.accounted_until, clock_);
  const auto was_in_state = [&](ThreadState state) {
    return sample.state == state || previous.state == state;
  };
  Duration stalled = elapsed;
  if (was_in_state(ThreadState::kRunnable)) {
    stalled = std::clamp(sample.cpu_time - previous.cpu_time, Duration::zero(), elapsed);
    const Duration kernel_time =
        std::clamp(sample.kernel_time - previous.kernel_time, Duration::zero(), stalled);
    stalled -= kernel_time - kernel_time / kKernelTimeDivisor;
  } else if (was_in_state(ThreadState::kLockWait) ||
             (was_in_state(ThreadState::kPageFault) && has_page_fault_queue_ &&
              kind != ProcessKind::kWorker)) {
    stalled = elapsed / kKernelTimeDivisor;
  } else if (was_in_state(ThreadState::kDiskWait) && (is_service(kind) || is_disk_congested_)) {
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
