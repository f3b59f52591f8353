#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/fixed_string.h"
#include "base/page_key.h"
#include "layout/process_slot.h"
#include "platform/clock.h"

namespace pagepool {

enum class LatencyKind : std::uint8_t {
  // From the receipt of a page request until its reply is passed to the socket.
  kRespRead,
  kRespWrite,
  kLibraryRead,
  kLibraryWrite,
  // From the submission to the kernel until the process sees the completion.
  kDiskRead,
  kLogWrite,
};
inline constexpr std::size_t kLatencyKindCount = 6;

// Bucket i counts the samples below 2^i microseconds that are in no lower bucket. The last bucket
// has no upper bound.
inline constexpr std::size_t kLatencyBucketCount = 27;

struct alignas(64) LatencyCounters {
  Atomic<std::uint64_t> total_nanoseconds;
  std::array<Atomic<std::uint64_t>, kLatencyBucketCount> bucket_counts;
};

// docs/monitoring.md describes each cause.
enum class WaitCause : std::uint8_t {
  kCpu,
  kDiskRead,
  kLogWrite,
  kWriteAdmission,
  kClient,
  kAttach,
  kLogSpace,
  kMappingChange,
  kBarrier,
};
inline constexpr std::array kWaitCauseNames = {
    "cpu",    "disk_read", "log_write",      "write_admission", "client",
    "attach", "log_space", "mapping_change", "barrier"};
inline constexpr std::size_t kWaitCauseCount = kWaitCauseNames.size();

constexpr const char* get_wait_cause_name(WaitCause cause) {
  return kWaitCauseNames.at(static_cast<std::size_t>(cause));
}

// kResizeStep is the work that a process does for a resize, before its next request.
enum class RequestKind : std::uint8_t { kRead, kPin, kScan, kWrite, kResizeStep };

constexpr const char* get_request_kind_name(RequestKind kind) {
  constexpr std::array kNames = {"read", "pin", "scan", "write", "resize_step"};
  return kNames.at(static_cast<std::size_t>(kind));
}

// An entry of the slow log. Its writer may be killed or stopped while another one reuses the entry,
// so only `checksum` shows that it is complete.
struct SlowRequest {
  std::uint64_t id;  // From 1.
  Duration unix_time;
  Duration duration;
  Duration wait_time;  // The part of `duration` that `cause` took.
  PageKey first_key;   // Zeros if it is unknown.
  FixedString<31> resize_activity;
  std::uint32_t page_count;
  std::int32_t pid;
  Role role;
  RequestKind kind;
  WaitCause cause;
  std::uint8_t padding;
  std::uint32_t checksum;  // Of the preceding bytes.
};

// Ring i has the requests that took at least 10^i times the threshold, so that a burst of slightly
// slow requests does not displace the slowest ones.
struct SlowRequestRing {
  Atomic<std::uint64_t> next_position;
  std::array<SlowRequest, 128> entries;
};

// Statistics, written by any process. The counters never decrease.
struct LatencyState {
  // The sample stands for `weight` operations of the owner of `slot_index`.
  void record_sample(LatencyKind kind, SlotIndex slot_index, Duration latency,
                     std::uint64_t weight = 1) {
    LatencyCounters& counters = shards[slot_index % shards.size()][static_cast<std::size_t>(kind)];
    const std::size_t bucket_index = std::bit_width<std::uint64_t>(latency.count() / 1000);
    counters.bucket_counts[std::min(bucket_index, kLatencyBucketCount - 1)].fetch_add(weight);
    counters.total_nanoseconds.fetch_add(weight * latency.count());
  }

  // Enough shards to avoid contention, and few enough for the DelayController to add them up.
  std::array<std::array<LatencyCounters, kLatencyKindCount>, 32> shards;

  Atomic<TimePoint>
      log_space_wait_time;  // When the wal_writer last held writes back for log space.
  Atomic<std::uint64_t> last_slow_request_id;
  Atomic<std::uint64_t> last_hidden_id;  // Set by SLOWLOG RESET.
  std::array<Atomic<std::uint64_t>, kWaitCauseCount> slow_request_counts;
  std::array<SlowRequestRing, 3> slow_requests;
};

}  // namespace pagepool
