#pragma once

#include <cstdint>

#include "platform/atomic.h"
#include "platform/clock.h"

namespace pagepool {

enum class BarrierKind : std::uint64_t { kNone, kStart, kSwitch };

// What the coordinator asks of every process. Each change has a new epoch.
struct Barrier {
  bool operator==(const Barrier&) const = default;

  std::uint64_t epoch : 40;
  BarrierKind kind : 4;
  // The size to map: the old size under kStart and after a rollback, the new one from kSwitch on.
  std::uint64_t extent_count : 20;
};

// A generation and its size, published in one store.
struct CommittedSize {
  bool operator==(const CommittedSize&) const = default;

  std::uint64_t generation : 44;
  std::uint64_t extent_count : 20;
};

static_assert(sizeof(Barrier) == 8 && sizeof(CommittedSize) == 8);

inline constexpr std::uint32_t kAllSlotsAdmitted = UINT32_MAX;

// Written by the supervisor at the start, and then by the coordinator.
struct alignas(64) BarrierState {
  [[nodiscard]] bool has_backpressure(TimePoint now) const {
    return now < access_change_deadline.load() && now < backpressure_end_time.load();
  }

  Atomic<Barrier> current;
  Atomic<CommittedSize> committed;
  // Incremented after each change of `current`. Paused processes wait on it as a futex.
  Atomic<std::uint32_t> change_count;
  // Only the slots below this index act on `current`; the others keep serving under the previous
  // barrier. The coordinator raises it gradually, because changes of access share a kernel lock.
  Atomic<std::uint32_t> admitted_slot_count;
  // Hint: until this time, an admitted process is changing its access and others should not try to.
  // That process sets and resets it; the deadline covers one that is killed or stopped.
  Atomic<TimePoint> access_change_deadline;
  // That hint applies until this time, which bounds the delay of a staggered barrier.
  Atomic<TimePoint> backpressure_end_time;
  // Hint: processes keep a removed range mapped, because it has not been released yet. The release
  // drops their page table entries, which they would otherwise do while a request waits.
  Atomic<bool> is_revocation_deferred;
};

}  // namespace pagepool
