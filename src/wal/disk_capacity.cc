#include "wal/disk_capacity.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pagepool {
namespace {

constexpr double kInitialShare = 0.87;
constexpr Duration kMinRecoveryTimePerSample = std::chrono::milliseconds(250);
constexpr Duration kMaxRecoveryTime = std::chrono::seconds(9);
constexpr Duration kPeakHalfLife = std::chrono::seconds(5);
// A disk that is slow for longer has a new capacity.
constexpr Duration kMaxStallTime = std::chrono::seconds(2);
// For this long after a delay that was no queue, another one confirms no capacity.
constexpr Duration kNoiseTime = std::chrono::seconds(10);
// A longer delay is never the disk's usual one.
constexpr Duration kMaxBaseDelay = std::chrono::milliseconds(25);
// In cost per second: 20 reads of one page. Below it the disk is stalled, and has nothing to share.
constexpr double kMinCapacity = 200;

}  // namespace

bool DiskCapacity::add_sample(const DiskSample& sample) {
  window_.push_back(sample);
  if (window_.size() > window_size_) window_.pop_front();
  const double rate = compute_window_rate();
  recent_peak_rate_ = std::max(rate, recent_peak_rate_ * std::exp2(-to_seconds(sample.duration) /
                                                                   to_seconds(kPeakHalfLife)));
  base_delay_ = std::min(base_delay_, sample.delay.value_or(base_delay_));
  const Duration allowed_delay = capacity_ == 0 ? 2 * allowed_delay_ : allowed_delay_;
  const bool is_delayed = sample.delay && *sample.delay > 2 * base_delay_ + allowed_delay;
  delayed_count_ = is_delayed ? delayed_count_ + 1 : 0;
  delayed_time_ = is_delayed ? delayed_time_ + sample.duration : Duration();
  if (delayed_time_ > kMaxStallTime) recent_peak_rate_ = rate;
  has_drained_ |= !is_delayed;
  elapsed_time_ += sample.duration;
  remaining_noise_time_ -= sample.duration;

  const std::optional<double> permitted_rate = get_permitted_rate();
  if (!sample.has_several_flows || permitted_rate > 2 * capacity_) {
    capacity_ = 0;
    return false;
  }
  // A delay is expected once the permitted rate has passed the capacity, and needs less evidence.
  const bool is_probing =
      has_drained_ && permitted_rate > capacity_ && permitted_rate < 1.4 * capacity_;
  if (delayed_count_ < (is_probing ? window_size_ / 2 : window_size_)) return false;
  // A limit from a stall would keep the backlog afterwards.
  if (rate < std::max(0.7 * recent_peak_rate_, kMinCapacity)) {
    delayed_count_ = 0;
    return false;
  }
  if (sample.cost > 1.3 * rate * to_seconds(sample.duration)) return false;  // It is ending.
  delayed_count_ = 0;
  const Duration previous_delay = std::exchange(saturated_delay_, *sample.delay);
  const Duration min_recovery_time = kMinRecoveryTimePerSample * static_cast<int>(window_size_);
  const bool keeps_up = permitted_rate && rate >= 0.8 * *permitted_rate &&
                        *sample.delay < window_.at(1).delay.value_or(Duration()) * 5 / 4;
  if (keeps_up && !has_drained_) {
    if (*sample.delay >= previous_delay * 8 / 10) {
      // The disk keeps up and a pause has not helped, so no queue causes the delay.
      base_delay_ = std::min(*sample.delay, kMaxBaseDelay);
      elapsed_time_ = recovery_time_ = min_recovery_time;
      remaining_noise_time_ = kNoiseTime;
      // Such a delay may be the queue of a capacity that was measured too high.
      if (*sample.delay > 2 * kMaxBaseDelay) capacity_ = 0;
      return false;
    }
  } else if (permitted_rate && has_drained_ && rate > 0.9 * capacity_ &&
             (is_probing || rate < 1.1 * capacity_)) {
    // The rate of a short excess includes the credit that a rate limit has saved.
    capacity_ = std::min(rate, 1.03 * capacity_);
    if (remaining_noise_time_ <= Duration())
      recovery_time_ = std::min(3 * recovery_time_, kMaxRecoveryTime);
  } else {
    if (!keeps_up || rate > capacity_) capacity_ = rate;
    recovery_time_ = min_recovery_time;
  }
  elapsed_time_ = {};
  has_drained_ = false;
  return true;
}

// The first sample has the burst that a rate limit of the disk allows.
double DiskCapacity::compute_window_rate() const {
  double cost = 0;
  Duration duration{};
  for (std::size_t index = window_.size() > 1 ? 1 : 0; index < window_.size(); ++index) {
    cost += window_[index].cost;
    duration += window_[index].duration;
  }
  return cost / to_seconds(duration);
}

std::optional<double> DiskCapacity::get_permitted_rate() const {
  if (capacity_ == 0) return std::nullopt;
  const double recovery_seconds = to_seconds(recovery_time_);
  const double excess_seconds = to_seconds(elapsed_time_) - recovery_seconds;
  const double fraction = std::min(to_seconds(elapsed_time_) / recovery_seconds, 1.5);
  const double excess_gain = 0.3 * std::pow(std::max(excess_seconds, 0.0), 3) / recovery_seconds;
  return capacity_ * (kInitialShare + (1 - kInitialShare) * fraction * fraction + excess_gain);
}

}  // namespace pagepool
