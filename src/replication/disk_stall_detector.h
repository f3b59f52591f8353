#pragma once

#include <utility>

#include "layout/shared_state.h"
#include "registry/service.h"
#include "replication/data_path.h"

namespace pagepool {

// Detects writes that wait for the local log or for a checkpoint while neither advances.
class DiskStallDetector {
 public:
  explicit DiskStallDetector(const SharedState& shared) : header_(*shared.header) {}

  // `needs_sync` means that something waits for `durable_lsn` or another sync of the log.
  void run_step(TimePoint now, Lsn durable_lsn, bool needs_sync) {
    const LogState& log = header_.log;
    const std::pair range(log.tail_lsn.load(), durable_lsn);
    const bool needs_checkpoint =
        log.requested_tail_lsn.load() > range.first &&
        (log.checkpoint_errno.load() != 0 ||
         header_.latency.log_space_wait_time.load() > now - 2 * kMaxServiceSleep);
    if (std::exchange(durable_range_, range) != range || (!needs_checkpoint && !needs_sync))
      progress_time_ = now;
  }

  [[nodiscard]] bool is_stalled(TimePoint now) const {
    return now - progress_time_ >= kDiskStallTimeout;
  }

 private:
  const ControlHeader& header_;
  std::pair<Lsn, Lsn> durable_range_;  // The log's tail and durable end.
  TimePoint progress_time_ = get_time();
};

}  // namespace pagepool
