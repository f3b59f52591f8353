#include "pacing/delay_controller.h"

#include <algorithm>
#include <utility>

#include "pacing/delay_budget.h"

namespace pagepool {
namespace {

constexpr Duration kControlInterval = std::chrono::milliseconds(20);
constexpr Duration kStandbyInterval = std::chrono::milliseconds(250);
constexpr Duration kAveragingTime = std::chrono::milliseconds(100);
constexpr double kMaxDiskDepth = 64;

}  // namespace

DelayController::DelayController(const SharedState& shared)
    : shared_(shared), sample_time_(get_time()), idle_meter_(sample_time_) {}

Duration DelayController::run_step() {
  PacingState& state = shared_.header->pacing;
  const TimePoint now = get_time();
  const bool has_demand = std::ranges::any_of(state.budgets, [now](const ResourceBudget& budget) {
    return now - budget.last_demand_time.load() < kAveragingTime;
  });
  const Duration interval = has_demand ? kControlInterval : kStandbyInterval;
  if (now < sample_time_ + interval) return sample_time_ + interval - now;

  const double elapsed_seconds = to_seconds(now - std::exchange(sample_time_, now));
  const double weight = std::min(elapsed_seconds / to_seconds(kAveragingTime), 1.0);
  idle_cpu_count_ +=
      (to_seconds(idle_meter_.take_idle_time(now)) / elapsed_seconds - idle_cpu_count_) * weight;
  // A job that uses twice the remaining idle time takes two thirds of what would be idle.
  state.get_budget(PacedResource::kCpu)
      .concurrency_limit.store(std::max(2 * idle_cpu_count_, kMinConcurrency));

  client_disk_depth_ +=
      (std::max(shared_.header->disk_read_count.load(), 0) - client_disk_depth_) * weight;
  state.get_budget(PacedResource::kDisk)
      .concurrency_limit.store(kMaxDiskDepth / (1 + client_disk_depth_ / 4));
  return interval;
}

}  // namespace pagepool
