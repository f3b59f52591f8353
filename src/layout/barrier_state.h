#pragma once

#include <cstdint>

#include "platform/atomic.h"

namespace pagepool {

enum class BarrierKind : std::uint64_t { kNone, kStart, kSwitch };

// What the coordinator asks of every process. Each change has a new epoch.
struct Barrier {
  bool operator==(const Barrier&) const = default;

  std::uint64_t epoch : 40;
  BarrierKind kind : 4;
  // The old size under kStart and after a rollback, the new one from kSwitch on.
  std::uint64_t extent_count : 20;
};

// A generation and its size, published in one store.
struct CommittedSize {
  bool operator==(const CommittedSize&) const = default;

  std::uint64_t generation : 44;
  std::uint64_t extent_count : 20;
};

static_assert(sizeof(Barrier) == 8 && sizeof(CommittedSize) == 8);

// Written by the supervisor at the start, and then by the coordinator.
struct alignas(64) BarrierState {
  Atomic<Barrier, Owner::kCoordinator> current;
  Atomic<CommittedSize, Owner::kCoordinator> committed;
  // Incremented after each change of `current`. Paused processes wait on it as a futex.
  Atomic<std::uint32_t> change_count;
};

}  // namespace pagepool
