#pragma once

#include <chrono>
#include <cstdint>

#include "platform/atomic.h"
#include "platform/clock.h"

namespace pagepool {

// Each process maps at least `min_extent_count` and at most `max_extent_count` extents.
struct MappingBounds {
  std::uint64_t sequence : 24;  // Changes with each publication.
  std::uint64_t min_extent_count : 20;
  std::uint64_t max_extent_count : 20;
};

static_assert(sizeof(MappingBounds) == 8);

// How long a process that is killed or stopped during a mapping change delays the changes of
// others.
inline constexpr Duration kMappingLeaseDuration = std::chrono::milliseconds(5);

// Written by the supervisor at the start, and then by the coordinator, except for `lease_end_time`.
//
// Invariant: allocation limit <= usable size <= minimum bound <= maximum bound.
struct MappingState {
  void publish_bounds(std::uint32_t min_extent_count, std::uint32_t max_extent_count,
                      CoordinatorView view = {}) {
    bounds.store({bounds.load().sequence + 1U, min_extent_count, max_extent_count}, view);
  }

  alignas(64) Atomic<MappingBounds, Owner::kCoordinator> bounds;
  // The extents with initialized descriptors, which entries and steps may refer to. A grow raises
  // it before its commit, and the start of a large pool after it. It falls only after a drain and a
  // barrier, so a stalled process can keep it above the committed size after a rollback.
  Atomic<std::uint32_t, Owner::kCoordinator> usable_extent_count;

  // Hint: mapping changes take kernel locks that all processes share, so one process at a time
  // holds a lease for them. It ends `lease_pause` after the change.
  alignas(64) Atomic<TimePoint> lease_end_time;
  Atomic<Duration, Owner::kCoordinator> lease_pause;
};

// A later end time than a lease can have was stored by a process with another clock.
[[nodiscard]] inline bool is_mapping_lease_held(TimePoint end_time, TimePoint now) {
  return now < end_time && end_time <= now + kMappingLeaseDuration;
}

}  // namespace pagepool
