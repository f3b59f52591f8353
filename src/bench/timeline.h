#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <span>
#include <vector>

#include "bench/run_state.h"
#include "bench/server_status.h"
#include "platform/clock.h"

namespace pagepool::bench {

inline constexpr Duration kSampleInterval = std::chrono::milliseconds(100);
inline constexpr std::size_t kSamplesPerSecond = std::chrono::seconds(1) / kSampleInterval;

struct TimeRange {
  [[nodiscard]] Duration get_duration() const { return end - start; }

  TimePoint start;
  TimePoint end;
};

// The latencies of the requests that completed in one sample interval.
struct LatencySample {
  struct Bucket {
    std::uint32_t index;
    std::uint32_t count;
  };

  TimeRange range;
  std::array<std::vector<Bucket>, kLatencyNames.size()> buckets;  // Only those that are not empty.
};

struct StatusSample {
  TimePoint time;
  PoolStatus status;
  std::optional<std::uint64_t> host_shared_memory_bytes;
  Duration host_steal_time{};
};

// The samples of a run in the order of time.
struct Timeline {
  // Returns the samples that overlap `range`.
  [[nodiscard]] std::span<const LatencySample> select_latencies(TimeRange range) const;
  // Returns the last sample at or before `time`, or nullptr.
  [[nodiscard]] const StatusSample* find_status(TimePoint time) const;
  [[nodiscard]] std::optional<double> compute_hit_ratio(TimeRange range) const;
  // Returns how many processes the server killed after the first sample.
  [[nodiscard]] std::uint64_t count_server_kills() const;

  std::vector<LatencySample> latencies;
  std::vector<StatusSample> statuses;
};

[[nodiscard]] Histogram merge_latencies(std::span<const LatencySample> samples, LatencyKind kind);

}  // namespace pagepool::bench
