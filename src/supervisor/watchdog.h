#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "platform/clock.h"
#include "supervisor/stall_policy.h"

namespace pagepool {

// The usual interval between calls of Watchdog::check_processes().
inline constexpr Duration kWatchdogInterval = std::chrono::milliseconds(20);

struct ProcessObservation {
  std::uint32_t index = 0;           // Small, and unique among the current processes.
  std::uint32_t incarnation = 0;     // Differs between successive processes with one index.
  std::uint64_t progress_count = 0;  // Changes whenever the process advances.
  ProcessKind kind = ProcessKind::kWorker;
  // Once true, it counts until progress_count changes, except for an attached process.
  bool has_work = false;
  bool delays_requests = false;
  bool is_stopped = false;  // The kernel has reported a stop signal.
};

struct Stall {
  ProcessObservation process;
  ThreadState state;
  Duration duration;
};

struct WatchdogActions {
  std::vector<ProcessObservation> wakeups;  // A healthy process advances once it is woken.
  std::vector<Stall> kills;
  std::vector<ProcessObservation> core_dumps;  // These run no further instruction.
  std::uint32_t stalled_count = 0;  // Excludes processes that wait for a CPU or the kernel.
  Duration check_interval = kWatchdogInterval;  // Until the next check.
};

// Decides which processes have stalled; docs/processes.md has the rules. It makes no system call.
class Watchdog {
 public:
  using Sampler = std::function<ThreadSample(std::uint32_t index)>;

  // `sampler` is called only for processes that have work and do not advance.
  Watchdog(Duration stall_timeout, Sampler sampler)
      : stall_timeout_(stall_timeout), sampler_(std::move(sampler)) {}

  [[nodiscard]] WatchdogActions check_processes(TimePoint now,
                                                std::span<const ProcessObservation> processes);

  // Whether the process has had work for a while and has not advanced.
  [[nodiscard]] bool is_suspect(std::uint32_t index) const {
    return index < histories_.size() && histories_[index].last_sample.has_value();
  }

  void forget_process(std::uint32_t index) {
    if (index < histories_.size()) histories_[index] = {};
  }

 private:
  // Every time in these structs is a value of `clock_`.
  struct History {
    std::uint32_t incarnation = 0;
    std::uint64_t progress_count = 0;
    bool has_work = false;
    bool is_waiting_for_resource = false;  // At the last sample: a CPU, a kernel lock or the disk.
    Duration accounted_until{};
    Duration stall_duration{};
    std::optional<ThreadSample> last_sample;
    // For an early kill.
    std::optional<Duration> delay_begin;  // Since when it has delayed requests.
    Duration next_probe_time{};
    std::optional<Duration> probed_cpu_time;  // Set if the last probe's state allows the kill.
  };
  struct Interval {
    Duration begin;
    Duration end;
  };

  struct ExtendedTimeout {
    Duration timeout;
    Duration end;
  };

  void advance_clock(TimePoint now);
  void check_process(const ProcessObservation& process, WatchdogActions& actions);
  // Returns true if it has added a kill.
  bool probe_process(const ProcessObservation& process, History& history, WatchdogActions& actions);
  [[nodiscard]] bool is_sample_due(const History& history, Duration timeout) const;
  void account_sample(const StallPolicy& policy, ThreadSample sample, History& history) const;
  [[nodiscard]] Duration get_timeout(const ProcessObservation& process) const;
  [[nodiscard]] Duration get_running_timeout(ProcessKind kind) const;
  void update_short_timeout();
  void record_stall(Duration duration);
  [[nodiscard]] Duration get_recent_stall_duration();

  Duration stall_timeout_;
  Sampler sampler_;
  TimePoint last_check_time_;
  Duration clock_{};  // Advances only while the caller runs, so a pause of the machine is excluded.
  std::vector<History> histories_;
  Duration early_kill_begin_{};  // Until then, the whole instance may be pausing or resuming.
  Duration resumption_end_{};    // One timeout after the last gap in the checks.
  std::ptrdiff_t stopped_count_ = 0;
  int probe_budget_ = 0;
  Duration short_interval_time_{};      // No earlier check may shorten its interval.
  std::deque<Interval> recent_stalls_;  // Disjoint and sorted.
  std::optional<Duration> short_timeout_end_;
  std::map<ProcessKind, ExtendedTimeout> running_timeouts_;  // After the kill of a running service.
  bool is_disk_congested_ = false;                           // Several processes wait for the disk.
  // Processes that first touch the same hugetlb pages wait for one kernel lock.
  bool has_page_fault_queue_ = false;
};

}  // namespace pagepool
