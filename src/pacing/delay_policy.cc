#include "pacing/delay_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "pacing/delay_budget.h"

namespace pagepool {
namespace {

constexpr double kTargetDelayRatio = 1.25;
// A limit changes by a factor of e in this time if the delay is 0, or twice its target.
constexpr double kResponseSeconds = 0.15;
// A baseline follows a lasting change of the load even while a job runs, but far more slowly.
constexpr double kBaselineSeconds = 4;
constexpr double kBusyBaselineSeconds = 60;
constexpr double kUseAveragingSeconds = 0.1;
// A resource that no request has used for this long has no limit.
constexpr double kUnusedSeconds = 0.5;

// The tail is the slowest kTailShare of the baseline's requests. It has enough of them in one
// interval, unlike the last thousandth. A request below 256 us is never in it.
constexpr double kTailShare = 0.005;
constexpr std::size_t kFirstTailBucket = 9;
// Added to the CPU queue's length, so that a ratio of two negligible lengths limits nothing.
constexpr double kNegligibleQueueLength = 0.02;
// Beyond this multiple of the remaining idle time, a job may be taking its CPU time from others.
constexpr double kMaxUsePerIdleTime = 4;
// Beside requests, a job gets at most this share of the idle CPU time, times the share of the CPUs
// that is idle, because queues grow faster the busier the host is.
constexpr double kMaxIdleCpuShare = 0.4;
// One thread populates memory faster than a disk can fill it. More of them delay requests by
// interrupts and kernel locks, which no signal here shows.
constexpr double kMaxCpusBesideRequests = 1;
constexpr double kInitialDiskDepth = 4;

double get_baseline_seconds(const ResourceUse& use) {
  return use.has_demand ? kBusyBaselineSeconds : kBaselineSeconds;
}

// Unlike the share of time in which threads wait for a CPU, their number does not saturate.
double estimate_queue_length(double stall_share) {
  return stall_share / std::max(1 - stall_share, 0.01) + kNegligibleQueueLength;
}

}  // namespace

void RateAverage::add_amount(double amount, double seconds, double averaging_seconds) {
  total_seconds_ += seconds;
  rate_ +=
      (amount - rate_ * seconds) / std::max(std::min(total_seconds_, averaging_seconds), seconds);
}

double DelayPolicy::FeedbackLoop::update_limit(double seconds, const ResourceUse& use,
                                               double delay_ratio, const LimitRange& range) {
  if (!use.has_demand || limit_ == 0) return limit_ = range.initial;
  // The bounds keep one stall, whatever caused it, from deciding the limit.
  const double error = std::max(1 - delay_ratio / kTargetDelayRatio, -3.0);
  limit_ *= std::exp(error * std::min(seconds / kResponseSeconds, 0.25));
  return limit_ = std::clamp(limit_, range.minimum, range.maximum);
}

ConcurrencyLimits DelayPolicy::update_limits(const LoadSample& sample) {
  return {update_cpu_limit(sample), update_disk_limit(sample)};
}

// Returns the number of requests in the tail, over the number that the baseline predicts.
double DelayPolicy::compute_tail_ratio(const LoadSample& sample) const {
  const double request_count =
      std::reduce(sample.request_counts.begin(), sample.request_counts.end());
  double baseline_rate = 0;
  for (const RateAverage& average : baseline_requests_) baseline_rate += average.get_rate();
  if (request_count == 0 || baseline_rate == 0) return 0;
  double baseline_share = 0;
  double tail_count = 0;
  for (std::size_t index = kLatencyBucketCount - 1;
       index >= kFirstTailBucket && baseline_share < kTailShare; --index) {
    baseline_share += baseline_requests_[index].get_rate() / baseline_rate;
    tail_count += sample.request_counts[index];
  }
  return tail_count / request_count / std::max(baseline_share, kTailShare);
}

double DelayPolicy::update_cpu_limit(const LoadSample& sample) {
  const double baseline_seconds = get_baseline_seconds(sample.cpu_use);
  seconds_since_request_ += sample.seconds;
  for (std::size_t index = 0; index < kLatencyBucketCount; ++index) {
    const double request_count = sample.request_counts[index];
    baseline_requests_[index].add_amount(request_count, sample.seconds, baseline_seconds);
    if (request_count != 0) seconds_since_request_ = 0;
  }
  baseline_cpu_stall_.add_amount(sample.cpu_stall_seconds, sample.seconds, baseline_seconds);
  idle_cpus_.add_amount(sample.idle_cpu_seconds, sample.seconds, kUseAveragingSeconds);
  used_cpus_.add_amount(sample.cpu_use.busy_seconds, sample.seconds, kUseAveragingSeconds);

  // No latency sample includes a process's wait for a CPU before it begins the request.
  const double stall_ratio = estimate_queue_length(sample.cpu_stall_seconds / sample.seconds) /
                             estimate_queue_length(baseline_cpu_stall_.get_rate());
  const double available_cpus =
      idle_cpus_.get_rate() +
      std::min(used_cpus_.get_rate(), kMaxUsePerIdleTime * idle_cpus_.get_rate());
  const double idle_share = std::min(available_cpus / sample.cpu_count, 1.0);
  const double maximum = std::clamp(available_cpus * idle_share * kMaxIdleCpuShare, kMinConcurrency,
                                    kMaxCpusBesideRequests);
  // A shrink raises the miss ratio, so its delay stays above the baseline however slowly it runs.
  const double minimum = std::max(maximum / 2, kMinConcurrency);
  const double limit = cpu_loop_.update_limit(sample.seconds, sample.cpu_use,
                                              std::max(compute_tail_ratio(sample), stall_ratio),
                                              {minimum, /*initial=*/minimum, maximum});
  return seconds_since_request_ >= kUnusedSeconds ? std::max(available_cpus, kMinConcurrency)
                                                  : limit;
}

double DelayPolicy::update_disk_limit(const LoadSample& sample) {
  const double baseline_seconds = get_baseline_seconds(sample.disk_use);
  baseline_disk_operations_.add_amount(sample.disk_operation_count, sample.seconds,
                                       baseline_seconds);
  baseline_disk_depth_.add_amount(sample.disk_seconds, sample.seconds, baseline_seconds);
  double delay_ratio = 0;
  if (sample.is_disk_congested) {
    delay_ratio = INFINITY;
  } else if (sample.disk_operation_count > 0 && sample.disk_seconds > 0) {
    delay_ratio = sample.disk_seconds / sample.disk_operation_count /
                  (baseline_disk_depth_.get_rate() / baseline_disk_operations_.get_rate());
  }
  seconds_since_disk_operation_ =
      delay_ratio > 0 ? 0 : seconds_since_disk_operation_ + sample.seconds;
  used_disk_depth_.add_amount(sample.disk_use.busy_seconds, sample.seconds, kUseAveragingSeconds);
  // A limit far above the use would take long to become effective.
  const double maximum = kInitialDiskDepth + 2 * used_disk_depth_.get_rate();
  const double limit = disk_loop_.update_limit(sample.seconds, sample.disk_use, delay_ratio,
                                               {kMinConcurrency, kInitialDiskDepth, maximum});
  return seconds_since_disk_operation_ >= kUnusedSeconds ? 0 : limit;
}

}  // namespace pagepool
