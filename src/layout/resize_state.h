#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/fixed_string.h"
#include "base/units.h"
#include "layout/process_slot.h"

namespace pagepool {

inline constexpr std::size_t kMaxRequestIdLength = 127;
using RequestId = FixedString<kMaxRequestIdLength>;

// A control request for ServiceId::kCoordinator.
struct ResizeRequest {
  bool is_cancellation = false;     // Only `request_id` applies: it selects the resize to cancel.
  bool is_dry_run = false;          // Make the checks and reply with an estimate.
  bool is_asynchronous = false;     // Reply as soon as the resize has started.
  std::uint64_t size_bytes = 0;     // As requested; the coordinator rounds it down.
  std::optional<Duration> timeout;  // By default it follows from the estimated duration.
  std::optional<std::uint64_t> expected_generation;
  RequestId request_id;  // May be empty.
};

// One owner of a process slot. All-zero bytes name nobody.
struct alignas(8) SlotOwner {
  bool operator==(const SlotOwner&) const = default;

  SlotIndex slot_index;
  std::uint32_t incarnation;
};

struct ResizeState {};

}  // namespace pagepool
