#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "platform/atomic.h"
#include "platform/clock.h"

namespace pagepool {

// What background work takes from requests.
enum class PacedResource : std::uint8_t { kCpu, kDisk };
inline constexpr std::size_t kPacedResourceCount = 2;

enum class WorkKind : std::uint8_t {
  kPopulation,
  kMappingChange,
  kDrain,
  kRelease,
  kCheckpoint,
  kSweep,
  kWarmUp,
  kBackup,
  kCatchUp,
};
inline constexpr std::array kWorkKindNames = {"population", "mapping_change", "drain",
                                              "release",    "checkpoint",     "sweep",
                                              "warm_up",    "backup",         "catch_up"};
inline constexpr std::size_t kWorkKindCount = kWorkKindNames.size();

constexpr PacedResource get_paced_resource(WorkKind kind) {
  return kind < WorkKind::kCheckpoint ? PacedResource::kCpu : PacedResource::kDisk;
}

// Hints: a stale value changes the speed of background work, but never stops it.
struct ResourceBudget {
  // How many threads may run, or disk requests be in flight, on average for one job. 0 means no
  // limit. Written by the coordinator's DelayController.
  alignas(64) Atomic<double> concurrency_limit;
  // When a job last asked for the resource. Written by any DelayBudget.
  alignas(64) Atomic<TimePoint> last_demand_time;
};

struct PacingState {
  [[nodiscard]] ResourceBudget& get_budget(PacedResource resource) {
    return budgets[static_cast<std::size_t>(resource)];
  }

  std::array<ResourceBudget, kPacedResourceCount> budgets;
  Atomic<bool> has_memory_pressure;  // Written by the coordinator.
  alignas(64) std::array<Atomic<std::int64_t>, kWorkKindCount> busy_nanoseconds;
};

}  // namespace pagepool
