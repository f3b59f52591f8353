#pragma once

#include <array>

#include "layout/latency_state.h"

namespace pagepool {

// What background jobs did with one resource.
struct ResourceUse {
  bool has_demand = false;
  double busy_seconds = 0;
};

// What happened in one control interval.
struct LoadSample {
  double seconds = 0;
  std::array<double, kLatencyBucketCount> request_counts{};  // By latency bucket.
  double cpu_count = 1;
  double idle_cpu_seconds = 0;
  double cpu_stall_seconds = 0;  // The time in which runnable threads waited for a CPU.
  // The disk reads and log writes of requests, and the sum of their latencies.
  double disk_operation_count = 0;
  double disk_seconds = 0;
  bool is_disk_congested = false;
  ResourceUse cpu_use;
  ResourceUse disk_use;
};

// Values for ResourceBudget::concurrency_limit.
struct ConcurrencyLimits {
  double cpu;
  double disk;
};

// An exponentially weighted mean of rates, which is their plain mean until it has enough of them.
class RateAverage {
 public:
  void add_amount(double amount, double seconds, double averaging_seconds);
  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  double rate_ = 0;
  double total_seconds_ = 0;
};

// Finds the concurrency of background work at which requests are delayed by a fixed factor more
// than before that work began. It reads no clock and no shared memory. See
// journal/decisions/delay-budget.md.
class DelayPolicy {
 public:
  [[nodiscard]] ConcurrencyLimits update_limits(const LoadSample& sample);

 private:
  struct LimitRange {
    double minimum;
    double initial;
    double maximum;
  };

  // An integral controller for the logarithm of one limit.
  class FeedbackLoop {
   public:
    // `delay_ratio` is the present delay over its baseline.
    double update_limit(double seconds, const ResourceUse& use, double delay_ratio,
                        const LimitRange& range);

   private:
    double limit_ = 0;
  };

  [[nodiscard]] double update_cpu_limit(const LoadSample& sample);
  [[nodiscard]] double update_disk_limit(const LoadSample& sample);
  [[nodiscard]] double compute_tail_ratio(const LoadSample& sample) const;

  FeedbackLoop cpu_loop_;
  FeedbackLoop disk_loop_;
  RateAverage idle_cpus_;
  RateAverage used_cpus_;
  RateAverage used_disk_depth_;
  double seconds_since_request_ = 1e9;
  double seconds_since_disk_operation_ = 1e9;

  std::array<RateAverage, kLatencyBucketCount> baseline_requests_;
  RateAverage baseline_cpu_stall_;
  RateAverage baseline_disk_operations_;
  RateAverage baseline_disk_depth_;
};

}  // namespace pagepool
