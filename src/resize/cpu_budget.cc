#include "resize/cpu_budget.h"

#include <algorithm>

#include "platform/cpu_load.h"
#include "resize/pacing.h"

namespace pagepool {
namespace {

constexpr Duration kMaxSaturatedCpuTime = std::chrono::milliseconds(50);
// Beyond that, each slice is followed by a wait of up to this multiple of its CPU time. A host that
// is never idle must still be able to grow.
constexpr int kMaxWaitFactor = 15;

}  // namespace

void CpuBudget::start_slice() {
  slice_end_time_ = get_time() + kWorkSlice;
  slice_start_cpu_time_ = get_thread_cpu_time();
}

Duration CpuBudget::pause_after_slice(const Atomic<bool>& is_cancelled) {
  if (get_time() < slice_end_time_) return Duration::zero();
  const Duration cpu_time = get_thread_cpu_time() - slice_start_cpu_time_;
  saturated_cpu_time_ += cpu_time;
  sleep_for(kSlicePause);
  const TimePoint start_time = get_time();
  Duration wait_time{};
  while (!is_cancelled.load()) {
    if (!is_host_saturated()) saturated_cpu_time_ = Duration::zero();
    if (saturated_cpu_time_ < kMaxSaturatedCpuTime || wait_time >= kMaxWaitFactor * cpu_time) break;
    sleep_for(std::max(kPollInterval, cpu_time / kMaxWaitFactor));
    wait_time = get_time() - start_time;
  }
  start_slice();
  return wait_time;
}

}  // namespace pagepool
