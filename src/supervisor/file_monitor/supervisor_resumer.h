#pragma once

#include "layout/shared_state.h"

namespace pagepool {

// The watchdog of the supervisor, which alone accepts clients and replaces processes. A kill would
// end the instance, so this sends SIGCONT once a signal has stopped it for the stall timeout.
class SupervisorResumer {
 public:
  explicit SupervisorResumer(const SharedState& shared) : shared_(shared) {}

  // Call it once per `interval` in a child of the supervisor. It counts the calls, so a pause of
  // the caller uses none of the timeout.
  void check_supervisor(Duration interval);

 private:
  const SharedState& shared_;
  Duration stopped_duration_{};
  Duration cpu_time_{};
};

}  // namespace pagepool
