#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/fixed_string.h"
#include "base/histogram.h"
#include "base/units.h"
#include "bench/page_checker.h"
#include "platform/clock.h"

namespace pagepool::bench {

enum class LatencyKind : std::uint8_t {
  kRead,
  kWrite,
  kScan,
  kBulk,
  kStalled,  // Requests on a connection that exceeded BenchOptions::stalled_threshold.
  kAttach,
  kSendDelay,  // From a request's due time until it is issued: the generator's own jitter.
};
inline constexpr std::array kLatencyNames = {"read",    "write",  "scan",      "bulk",
                                             "stalled", "attach", "send_delay"};

enum class Counter : std::uint8_t {
  kFailedRequests,
  kSlowRequests,
  kInterruptedRequests,  // In flight during an outage.
  kStalledConnections,
  kForks,
  kKilledProcesses,
  kReadyProcesses,
  kVerifiedPages,
  kGeneratorCpuMicroseconds,
};
inline constexpr std::array kCounterNames = {
    "failed_request_count",     "slow_request_count",  "interrupted_request_count",
    "stalled_connection_count", "fork_count",          "killed_attached_count",
    "ready_attached_count",     "verified_page_count", "generator_cpu_us"};

// The statistics and control flags that all threads and processes of a run share. All-zero bytes
// are the initial state. It has no lock, so a process may be killed at any instruction.
class RunState {
 public:
  void set_latency_limit(Duration limit) { latency_limit_ = limit; }

  void record_latency(LatencyKind kind, Duration latency);
  // Returns all values so far, in nanoseconds.
  [[nodiscard]] Histogram get_histogram(LatencyKind kind) const;
  [[nodiscard]] Duration get_max_latency() const { return max_latency_.load(); }

  // Of the last acknowledged write. Only a run on a group sets it.
  void set_last_write_time(TimePoint time) {
    last_write_time_.store(time, std::memory_order_relaxed);
  }
  [[nodiscard]] TimePoint get_last_write_time() const { return last_write_time_.load(); }

  void add_count(Counter counter, std::uint64_t count = 1);
  [[nodiscard]] std::uint64_t get_count(Counter counter) const;

  void report_violation(const Violation& violation);
  [[nodiscard]] std::uint64_t get_violation_count(ViolationKind kind) const;
  void report_failure(std::string_view message, std::uint64_t request_count = 1);
  // Returns the first messages of violations and failures.
  [[nodiscard]] std::vector<std::string> get_messages() const;

  // The load runs while the epoch is odd. It is even before the start and during an outage.
  [[nodiscard]] std::uint32_t get_epoch() const { return epoch_.load(); }
  [[nodiscard]] bool is_paused() const { return get_epoch() % 2 == 0; }
  [[nodiscard]] bool is_running(std::uint32_t epoch) const {
    return get_epoch() == epoch && !is_stopping();
  }
  void resume_load() { epoch_ |= 1; }
  // Does nothing unless the load is running in `epoch`.
  void pause_load(std::uint32_t epoch);
  // Returns the epoch once the load may run, or nothing once it must end.
  [[nodiscard]] std::optional<std::uint32_t> wait_until_resumed() const;

  // Accounts for requests begun in `epoch` that lost their server. Outside an outage, this begins
  // one if `reconnects` is set, and otherwise ends the run with a failure.
  void report_disconnection(std::uint32_t epoch, bool reconnects, std::string_view message,
                            std::uint64_t request_count);

  void request_stop() { is_stopping_ = true; }
  [[nodiscard]] bool is_stopping() const { return is_stopping_.load(); }

 private:
  using AtomicCount = std::atomic<std::uint64_t>;
  using Buckets = std::array<AtomicCount, Histogram::kBucketCount>;
  static constexpr std::size_t kShardCount = 32;  // By CPU, so that increments do not contend.

  void add_message(std::string_view message);

  std::atomic<std::uint32_t> epoch_;
  std::atomic<bool> is_stopping_;
  Duration latency_limit_;
  std::atomic<Duration> max_latency_;
  alignas(64) std::array<AtomicCount, kCounterNames.size()> counts_;
  std::array<AtomicCount, kViolationNames.size()> violation_counts_;
  AtomicCount message_count_;
  std::atomic<TimePoint> last_write_time_;
  std::array<FixedString<255>, 16> messages_;
  alignas(64) std::array<std::array<Buckets, kLatencyNames.size()>, kShardCount> shards_;
};

}  // namespace pagepool::bench
