#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "platform/clock.h"
#include "platform/memory_limits.h"

namespace pagepool {

struct PressureSample {
  TimePoint time;
  std::vector<MemoryScope> scopes;  // At least one.
  std::uint64_t reserve_bytes = 0;
  std::uint64_t pool_bytes = 0;
};

struct MemoryShortage {
  std::uint64_t size_bytes = 0;  // What the pool should release.
  std::string description;       // As a clause.
};

// Decides how much memory the pool releases under pressure, and when it takes that back. It reads
// no clock and no file. docs/resize.md has the rules, and journal/decisions/memory-pressure.md
// their reasons.
class PressurePolicy {
 public:
  static constexpr Duration kMinGrowDelay = std::chrono::seconds(10);
  static constexpr Duration kMaxGrowDelay = std::chrono::minutes(10);

  void record_sample(PressureSample sample);

  // These three describe the last sample, which must exist.
  [[nodiscard]] std::optional<MemoryShortage> find_shortage() const;
  // Returns how much of `missing_bytes`, the memory that the requested size needs, to take now.
  [[nodiscard]] std::uint64_t choose_growth_bytes(std::uint64_t missing_bytes) const;
  [[nodiscard]] Duration get_sample_interval() const;

  // The outcomes of automatic resizes.
  void record_shrink(TimePoint now, Duration duration);
  void record_grow(TimePoint now);
  void record_failed_grow(TimePoint now);
  // No grow starts before the available memory has been observed for the delay from `now`.
  void restart_grow_delay(TimePoint now);

 private:
  struct AvailableMemory {
    TimePoint time;
    std::uint64_t size_bytes;
  };

  [[nodiscard]] std::size_t find_scarcest_scope() const;
  [[nodiscard]] std::uint64_t get_available_bytes() const;
  // Returns the newest sample that has at least this age.
  [[nodiscard]] const PressureSample* find_sample(Duration min_age) const;
  [[nodiscard]] double compute_allocation_rate() const;
  [[nodiscard]] std::optional<MemoryShortage> find_reserve_shortage() const;
  [[nodiscard]] std::optional<MemoryShortage> find_stall() const;

  std::deque<PressureSample> samples_;  // Oldest first.
  // The suffix minima of the last `grow_delay_`, so the first is the least.
  std::deque<AvailableMemory> minima_;
  TimePoint observation_start_time_;
  Duration grow_delay_ = kMinGrowDelay;
  std::uint64_t growth_divisor_ = 1;  // Other pools may be growing into the same memory.
  Duration shrink_duration_{};
  TimePoint shrink_time_;
  TimePoint resize_time_;   // Of the last automatic shrink or grow.
  bool has_grown_ = false;  // Since the last shrink.
};

}  // namespace pagepool
