#pragma once

#include "layout/shared_state.h"
#include "platform/clock.h"

namespace pagepool::library {

// Checks the lease of a group's member in an attached process, whose CLOCK_BOOTTIME can be behind
// the server's in another time namespace. CLOCK_REALTIME is the same in all of them, but can be set
// or faked, so it is used only once the process's own two clocks have diverged.
class LeaseChecker {
 public:
  // `max_lag` bounds how far the process's CLOCK_BOOTTIME is now behind the server's.
  LeaseChecker(const ControlHeader& header, Duration max_lag) : header_(header) {
    const Duration server_offset = header.unix_time_offset.load();
    if (initial_offset_ - server_offset <= max_lag)
      initial_offset_ = std::min(initial_offset_, server_offset);
  }

  [[nodiscard]] bool holds_lease(std::uint64_t term) const {
    const Duration unix_time = get_unix_time();
    if (unix_time - get_boot_time().time_since_epoch() > initial_offset_ + kOffsetTolerance &&
        BootTime(unix_time - header_.unix_time_offset.load()) >=
            header_.group.lease_deadline.load_after_copy()) [[unlikely]] {
      return false;
    }
    return header_.group.holds_lease(term);
  }

 private:
  static constexpr Duration kOffsetTolerance = std::chrono::microseconds(100);

  const ControlHeader& header_;
  Duration initial_offset_ = measure_unix_time_offset();
};

}  // namespace pagepool::library
