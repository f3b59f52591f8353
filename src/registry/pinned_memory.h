#pragma once

#include <algorithm>
#include <cstdint>
#include <set>

#include "layout/shared_state.h"

// A pin keeps the huge page around its frame allocated, and mapped in its holder, whatever the
// pool's size.

namespace pagepool {

// Indexes of the pool's huge pages. A pool on small pages is divided in the same way.
using HugePageSet = std::set<std::uint32_t>;

// Offsets [first, end) from the start of the pool.
struct PoolBytes {
  [[nodiscard]] std::uint64_t get_size() const { return end - first; }

  std::uint64_t first;
  std::uint64_t end;
};

[[nodiscard]] inline PoolBytes get_pool_bytes(const InstanceConfig& config, ExtentRange extents) {
  return {extents.first * config.extent_size_bytes, extents.end * config.extent_size_bytes};
}

[[nodiscard]] inline std::uint32_t get_huge_page_index(const InstanceConfig& config,
                                                       FrameIndex index) {
  return std::uint64_t{index} * config.page_size_bytes / config.huge_page_size_bytes;
}

[[nodiscard]] inline Atomic<std::uint32_t>& get_pin(const SharedState& shared, SlotIndex slot_index,
                                                    std::uint32_t pin_index) {
  return shared.pin_groups[pin_index / kPinsPerGroup * shared.slots.size() + slot_index]
      .pins[pin_index % kPinsPerGroup];
}

// Calls `visit_frame(index)` for each pin of the slot on a frame in [first_index, end_index).
template <typename Visitor>
void visit_slot_pins(const SharedState& shared, SlotIndex slot_index, FrameIndex first_index,
                     FrameIndex end_index, Visitor visit_frame) {
  const std::uint32_t pin_count = shared.header->used_pin_group_count.load() * kPinsPerGroup;
  for (std::uint32_t pin_index = 0; pin_index < pin_count; ++pin_index) {
    const FrameIndex index = get_pin(shared, slot_index, pin_index).load() - 1;
    if (index >= first_index && index < end_index) visit_frame(index);
  }
}

// Calls `visit_bytes(part)` for each part of `bytes` that is outside `pinned_pages`, until a call
// fails. `bytes` consists of whole huge pages.
template <typename Visitor>
Status visit_unpinned_bytes(const InstanceConfig& config, PoolBytes bytes,
                            const HugePageSet& pinned_pages, Visitor visit_bytes) {
  const std::uint64_t page_bytes = config.huge_page_size_bytes;
  while (bytes.first < bytes.end) {
    const auto pinned = pinned_pages.lower_bound(bytes.first / page_bytes);
    const std::uint64_t end =
        pinned == pinned_pages.end() ? bytes.end : std::min(bytes.end, *pinned * page_bytes);
    if (bytes.first != end) PAGEPOOL_TRY(visit_bytes(PoolBytes{bytes.first, end}));
    bytes.first = end + page_bytes;
  }
  return {};
}

}  // namespace pagepool
