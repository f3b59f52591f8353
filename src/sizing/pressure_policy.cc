#include "sizing/pressure_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace pagepool {
namespace {

// A program that allocates this fast takes an eighth of the available memory between two samples.
constexpr double kSampledBytesPerSecond = 2.0 * kGiB;
constexpr Duration kMinPressureSampleInterval = std::chrono::milliseconds(10);
// While nobody allocates. A sample takes a few hundred microseconds.
constexpr Duration kMinQuietSampleInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxPressureSampleInterval = std::chrono::milliseconds(250);

constexpr Duration kRateWindow = std::chrono::milliseconds(100);
constexpr double kMinAllocationBytesPerSecond = 128.0 * kMiB;  // A starting process reaches less.
constexpr double kPredictedSeconds = 0.5;
// A longer shrink has waited for a stalled process, which says nothing about the next one.
constexpr Duration kMaxExpectedShrinkDuration = std::chrono::seconds(1);

constexpr Duration kStallWindow = std::chrono::seconds(5);
constexpr double kMinStallShare = 0.1;
constexpr double kMinMajorFaultsPerSecond = 100;
constexpr std::uint64_t kStallShrinkDivisor = 8;

constexpr std::uint64_t kMaxGrowthDivisor = 16;

const char* get_scope_name(std::size_t index) { return index == 0 ? "host" : "cgroup"; }

}  // namespace

void PressurePolicy::record_sample(PressureSample sample) {
  const TimePoint now = sample.time;
  if (samples_.empty() || samples_.back().pool_bytes != sample.pool_bytes) restart_grow_delay(now);
  if (!samples_.empty() && samples_.back().scopes.size() != sample.scopes.size()) samples_.clear();
  samples_.push_back(std::move(sample));
  while (samples_.size() > 1 && now - samples_[1].time >= kStallWindow) samples_.pop_front();

  if (find_stall()) restart_grow_delay(now);
  const std::uint64_t available_bytes = get_available_bytes();
  while (!minima_.empty() && minima_.back().size_bytes >= available_bytes) minima_.pop_back();
  minima_.push_back({now, available_bytes});
  while (now - minima_.front().time > grow_delay_) minima_.pop_front();
}

std::size_t PressurePolicy::find_scarcest_scope() const {
  const std::vector<MemoryScope>& scopes = samples_.back().scopes;
  return std::ranges::min_element(scopes, {}, &MemoryScope::available_bytes) - scopes.begin();
}

std::uint64_t PressurePolicy::get_available_bytes() const {
  return samples_.back().scopes[find_scarcest_scope()].available_bytes;
}

const PressureSample* PressurePolicy::find_sample(Duration min_age) const {
  const auto newer =
      std::ranges::upper_bound(samples_, samples_.back().time - min_age, {}, &PressureSample::time);
  return newer == samples_.begin() ? nullptr : &*std::prev(newer);
}

// In bytes per second. Only anonymous memory counts: the resize of a pool or a lowered limit says
// nothing about the next second.
double PressurePolicy::compute_allocation_rate() const {
  const PressureSample* first = find_sample(kRateWindow);
  if (first == nullptr) return 0;
  const PressureSample& last = samples_.back();
  const std::size_t index = find_scarcest_scope();
  const double rate =
      static_cast<double>(subtract_saturating(last.scopes[index].anonymous_bytes,
                                              first->scopes[index].anonymous_bytes)) /
      to_seconds(last.time - first->time);
  return rate < kMinAllocationBytesPerSecond ? 0 : rate;
}

std::optional<MemoryShortage> PressurePolicy::find_shortage() const {
  std::optional<MemoryShortage> shortage = find_reserve_shortage();
  return shortage ? shortage : find_stall();
}

std::optional<MemoryShortage> PressurePolicy::find_reserve_shortage() const {
  const std::uint64_t reserve_bytes = samples_.back().reserve_bytes;
  const std::uint64_t available_bytes = get_available_bytes();
  const double rate = compute_allocation_rate();
  const std::uint64_t threshold_bytes =
      reserve_bytes +
      std::min(static_cast<std::uint64_t>(rate * kPredictedSeconds), reserve_bytes * 3 / 4);
  if (available_bytes >= threshold_bytes) return std::nullopt;
  // The memory of this shrink must last until the next one has released its own.
  const auto expected_bytes = static_cast<std::uint64_t>(rate * 2 * to_seconds(shrink_duration_));
  const std::uint64_t goal_bytes =
      std::max({reserve_bytes + reserve_bytes / 2, threshold_bytes + reserve_bytes / 4,
                reserve_bytes + expected_bytes});
  return MemoryShortage{
      goal_bytes - available_bytes,
      fmt::format("the {} had {} available{}, with --memory-reserve {}",
                  get_scope_name(find_scarcest_scope()), format_size(available_bytes),
                  rate == 0 ? ""
                            : fmt::format(" and lost {} per second",
                                          format_size(static_cast<std::uint64_t>(rate))),
                  format_size(reserve_bytes))};
}

// The kernel also counts compaction, the stalls of other cgroups at their own limits, and those of
// programs that read more files than the cache holds. The pool gives way to none of them.
std::optional<MemoryShortage> PressurePolicy::find_stall() const {
  const PressureSample* first = find_sample(kStallWindow);
  if (first == nullptr || first->time < shrink_time_) return std::nullopt;
  const PressureSample& last = samples_.back();
  const double seconds = to_seconds(last.time - first->time);
  for (std::size_t index = 0; index < last.scopes.size(); ++index) {
    const MemoryScope& scope = last.scopes[index];
    const MemoryScope& earlier = first->scopes[index];
    const double stall_share = to_seconds(scope.stall_time - earlier.stall_time) / seconds;
    const auto major_fault_count = static_cast<double>(
        subtract_saturating(scope.major_fault_count, earlier.major_fault_count));
    if (stall_share >= kMinStallShare && major_fault_count >= kMinMajorFaultsPerSecond * seconds &&
        scope.free_bytes < scope.total_bytes / 16 &&
        scope.available_bytes < scope.total_bytes / 4) {
      return MemoryShortage{last.pool_bytes / kStallShrinkDivisor,
                            fmt::format("the {} waited for memory {:.0f}% of the time",
                                        get_scope_name(index), 100 * stall_share)};
    }
  }
  return std::nullopt;
}

std::uint64_t PressurePolicy::choose_growth_bytes(std::uint64_t missing_bytes) const {
  const PressureSample& last = samples_.back();
  if (minima_.empty() || last.time - observation_start_time_ < grow_delay_) return 0;
  const auto get_share_bytes = [&](std::uint64_t kept_bytes) {
    return subtract_saturating(minima_.front().size_bytes, kept_bytes) / growth_divisor_;
  };
  // The requested size may have left little more than the reserve before the pressure, too.
  if (missing_bytes <= get_share_bytes(last.reserve_bytes + last.reserve_bytes / 8))
    return missing_bytes;
  const std::uint64_t size_bytes = get_share_bytes(2 * last.reserve_bytes);
  return size_bytes >= last.reserve_bytes / 2 ? size_bytes : 0;
}

Duration PressurePolicy::get_sample_interval() const {
  const double rate = compute_allocation_rate();
  const double seconds =
      static_cast<double>(get_available_bytes()) / 8 / std::max(kSampledBytesPerSecond, 4 * rate);
  return std::clamp(from_seconds(seconds),
                    rate == 0 ? kMinQuietSampleInterval : kMinPressureSampleInterval,
                    kMaxPressureSampleInterval);
}

void PressurePolicy::record_shrink(TimePoint now, Duration duration) {
  if (now - resize_time_ >= kMaxGrowDelay) {
    grow_delay_ = kMinGrowDelay;
  } else if (has_grown_) {
    grow_delay_ = std::min(2 * grow_delay_, kMaxGrowDelay);
  }
  has_grown_ = false;
  growth_divisor_ = 1;
  shrink_duration_ = std::min(duration, kMaxExpectedShrinkDuration);
  shrink_time_ = resize_time_ = now;
  restart_grow_delay(now);
}

void PressurePolicy::record_grow(TimePoint now) {
  has_grown_ = true;
  growth_divisor_ = 1;
  resize_time_ = now;
  restart_grow_delay(now);
}

void PressurePolicy::record_failed_grow(TimePoint now) {
  grow_delay_ = std::min(2 * grow_delay_, kMaxGrowDelay);
  growth_divisor_ = std::min(2 * growth_divisor_, kMaxGrowthDivisor);
  resize_time_ = now;
  restart_grow_delay(now);
}

void PressurePolicy::restart_grow_delay(TimePoint now) {
  observation_start_time_ = now;
  minima_.clear();
}

}  // namespace pagepool
