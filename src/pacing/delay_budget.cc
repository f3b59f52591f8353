#include "pacing/delay_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pagepool {
namespace {

// A waiting job notices a new limit or a cancellation within this time.
constexpr Duration kMaxBudgetSleep = std::chrono::milliseconds(10);
// A step that comes up to this late loses nothing of its share.
constexpr Duration kMaxCreditTime = std::chrono::milliseconds(2);

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

DelayBudget::DelayBudget(PacingState& state, WorkKind kind, double max_concurrency)
    : state_(state),
      kind_(kind),
      max_concurrency_(max_concurrency),
      start_time_(get_time()),
      debt_time_(start_time_) {}

void DelayBudget::set_urgency(double urgency) {
  urgent_concurrency_.store_release(urgency * max_concurrency_);
}

void DelayBudget::report_progress(double completed_share, TimePoint deadline) {
  const double remaining_seconds =
      to_seconds(deadline - start_time_) / 2 - to_seconds(get_time() - start_time_);
  if (remaining_seconds <= 0) {
    deadline_concurrency_.store_release(max_concurrency_);
  } else if (completed_share > 0) {
    const double charged_seconds = to_seconds(Duration(charged_nanoseconds_.load()));
    deadline_concurrency_.store_release(charged_seconds * (1 / completed_share - 1) /
                                        remaining_seconds);
  }
}

double DelayBudget::get_concurrency() const {
  ResourceBudget& resource = state_.get_budget(get_paced_resource(kind_));
  resource.last_demand_time.store_release(get_time());
  const double limit = resource.concurrency_limit.load();
  const bool frees_memory = kind_ == WorkKind::kDrain || kind_ == WorkKind::kRelease;
  if (limit == 0 || (frees_memory && state_.has_memory_pressure.load())) return max_concurrency_;
  return std::min(
      std::max({kMinConcurrency, limit, urgent_concurrency_.load(), deadline_concurrency_.load()}),
      max_concurrency_);
}

std::uint32_t DelayBudget::get_depth() const {
  return static_cast<std::uint32_t>(std::ceil(get_concurrency()));
}

Duration DelayBudget::acquire_slice() {
  const double concurrency = get_concurrency();
  const TimePoint now = get_time();
  debt_ = std::max(debt_ - scale_duration(now - std::exchange(debt_time_, now), concurrency),
                   -scale_duration(kMaxCreditTime, concurrency));
  if (debt_ <= Duration::zero()) return Duration::zero();
  return std::clamp(scale_duration(debt_, 1 / concurrency), kSlicePause, kMaxBudgetSleep);
}

void DelayBudget::count_busy_time(Duration busy_time) {
  charged_nanoseconds_.fetch_add(busy_time.count());
  state_.busy_nanoseconds[static_cast<std::size_t>(kind_)].fetch_add(busy_time.count());
}

void DelayBudget::charge_time(Duration busy_time) {
  count_busy_time(busy_time);
  debt_ += std::min(busy_time, kMaxChargedTime);
}

void DelayBudget::wait_for_slice(std::uint32_t thread_index, Duration busy_time,
                                 const std::function<bool()>& should_stop) {
  count_busy_time(busy_time);
  busy_time = std::min(busy_time, kMaxChargedTime);
  const TimePoint slice_start_time = get_time() - busy_time;
  if (busy_time > Duration::zero()) sleep_for(kSlicePause);
  while (!should_stop()) {
    const double duty_cycle = std::min(get_concurrency() - thread_index, 1.0);
    const double remaining_seconds = duty_cycle > 0 ? to_seconds(busy_time) / duty_cycle -
                                                          to_seconds(get_time() - slice_start_time)
                                                    : to_seconds(kMaxBudgetSleep);
    if (remaining_seconds <= 0) return;
    sleep_for(std::max(from_seconds(std::min(remaining_seconds, to_seconds(kMaxBudgetSleep))),
                       kSlicePause));
  }
}

Duration DelayBudget::schedule_remote_slice(Duration busy_time) {
  count_busy_time(busy_time);
  const Duration pause = scale_duration(busy_time, 1 / get_concurrency() - 1);
  state_.get_budget(get_paced_resource(kind_)).last_demand_time.store(get_time() + pause);
  return pause;
}

}  // namespace pagepool
