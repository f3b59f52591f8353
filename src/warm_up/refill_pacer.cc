#include "warm_up/refill_pacer.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace pagepool {
namespace {

constexpr Duration kPacerInterval = std::chrono::milliseconds(100);  // A cgroup's time slice.
constexpr Duration kPacerCreditTime = std::chrono::milliseconds(10);
constexpr Duration kToleratedDelay = std::chrono::milliseconds(8);
constexpr double kMinRefillRate = 1000;
constexpr double kMinCostPerMiss = 7;  // A miss of 8 KiB costs 10.

}  // namespace

Duration RefillPacer::get_delay(TimePoint now, ClientIoCounts client_counts) {
  if (now >= interval_start_time_ + kPacerInterval) {
    finish_interval(to_seconds(now - std::exchange(interval_start_time_, now)), client_counts);
  }
  due_time_ = std::max(due_time_, now - kPacerCreditTime);
  return std::max(due_time_ - now, Duration::zero());
}

void RefillPacer::charge_cost(std::uint32_t cost) {
  interval_cost_ += cost;
  due_time_ += from_seconds(cost / rate_);
}

void RefillPacer::record_latency(Duration latency) {
  min_latency_ = std::min(min_latency_, latency);
  interval_max_latency_ = std::max(interval_max_latency_, latency);
}

void RefillPacer::finish_interval(double seconds, ClientIoCounts client_counts) {
  const ClientIoCounts old_counts = std::exchange(client_counts_, client_counts);
  const bool has_client_io = client_counts != old_counts;
  const double used_rate = static_cast<double>(std::exchange(interval_cost_, 0)) / seconds;
  const Duration latency = std::exchange(interval_max_latency_, {});
  const bool is_delayed =
      has_client_io && latency > kToleratedDelay && latency - kToleratedDelay > 3 * min_latency_;
  delay_history_ = (delay_history_ << 1 | is_delayed) & 7;
  if (std::popcount(delay_history_) >= 2) {  // A single delay is more often the host's.
    delay_history_ = 0;
    saturating_rate_ = rate_;
    rate_ = std::max(0.7 * rate_, kMinRefillRate);
  } else if (!is_delayed && used_rate > rate_ / 2) {
    // The return to the last saturating rate takes 3.6 s. Beyond it, the disk has changed.
    rate_ *= has_client_io && rate_ < 1.05 * saturating_rate_ ? 1.01 : 1.2;
  }
  // Delays that the refill does not cause must not leave the work to single misses.
  const double miss_rate = (client_counts.read_count - old_counts.read_count) / seconds;
  rate_ = std::max(rate_, kMinCostPerMiss * miss_rate);
}

}  // namespace pagepool
