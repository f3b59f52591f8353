#pragma once

#include <string>
#include <utility>

#include "platform/cpu_load.h"
#include "registry/waker.h"

namespace pagepool {

// Polls for the wal_writer's next event while CPUs are idle. A write waits for five such events in
// a row, and waking an idle CPU takes about as long as a fast disk needs for one request. See
// journal/decisions/commit-cycle.md.
class BusyPoller {
 public:
  // `root_directory` is that of IdleCpuMeter.
  explicit BusyPoller(TimePoint now, std::string root_directory = "")
      : meter_(now, std::move(root_directory)), sample_time_(now) {}

  // Call it before each poll. It measures only at intervals.
  void sample_idle_cpus(TimePoint now);

  // Returns true once `ticket` is woken or `descriptor` is readable. Returns false after `timeout`,
  // or at once if the poll would take CPU time from another process.
  [[nodiscard]] bool poll_events(const WaitTicket& ticket, int descriptor, Duration timeout) const;

 private:
  IdleCpuMeter meter_;
  TimePoint sample_time_;
  bool has_idle_cpus_ = false;
};

}  // namespace pagepool
