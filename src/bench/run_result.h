#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/fault_injector.h"
#include "bench/resize_impact.h"

namespace pagepool::bench {

struct ResizeRecord {
  [[nodiscard]] bool is_shrink() const { return target_bytes < before.pool_bytes; }
  [[nodiscard]] TimeRange get_window() const {
    return {range.start, range.end + remapping_duration + kResizeWindowTail};
  }

  std::uint64_t target_bytes = 0;
  PoolStatus before;
  TimeRange range;      // From the request to the reply.
  std::string outcome;  // "committed", or that of a ControlFailure.
  std::string reply;    // JSON if the resize committed, otherwise the error message.
  Duration
      remapping_duration{};  // After the reply, until the processes have detached their chunks.
  std::optional<Duration> memory_return_duration;
  std::string killed_phase;  // Empty unless the instance was killed during the resize.
};

struct RestartRecord {
  TimeRange range;  // From the request to the reply.
  std::string reply;
};

struct OutageRecord {
  TimeRange range;  // From its detection to the server's first answer.
  std::uint64_t verified_page_count = 0;
};

struct RunResult {
  TimePoint start_time;  // Of the load.
  Duration start_unix_time{};
  Duration preload_duration{};
  // Periods without a resize: one before the measurement, and one after each return to its pool
  // size.
  std::vector<TimeRange> controls;
  TimeRange measurement;
  Timeline timeline;
  std::vector<ResizeRecord> resizes;
  std::vector<RestartRecord> restarts;
  std::vector<OutageRecord> outages;
  FaultCounts fault_counts;
  std::string error;  // Why the run ended early.
};

}  // namespace pagepool::bench
