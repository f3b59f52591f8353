#pragma once

#include <cstdint>

#include "platform/atomic.h"

namespace pagepool {

// Hints about the refill of the pool after a start or a grow.
struct WarmUpState {
  // The pages of the refill in progress, or 0, and how many of them it has passed.
  Atomic<std::uint64_t, Owner::kCheckpointer> page_count;
  Atomic<std::uint64_t, Owner::kCheckpointer> passed_page_count;
  // The smallest size of the pool since the last refill ended. A larger pool needs another one.
  Atomic<std::uint32_t, Owner::kCheckpointer> filled_extent_count;
};

}  // namespace pagepool
