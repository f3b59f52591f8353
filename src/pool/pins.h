#pragma once

#include <cstdint>
#include <vector>

#include "layout/shared_state.h"

namespace pagepool {

[[nodiscard]] inline Atomic<std::uint32_t>& get_pin(const SharedState& shared, SlotIndex slot_index,
                                                    std::uint32_t pin_index) {
  return shared.pin_groups[pin_index / kPinsPerGroup * shared.slots.size() + slot_index]
      .pins[pin_index % kPinsPerGroup];
}

// Returns the slots that pin a frame in [first_index, end_index), without duplicates. Once no entry
// references those frames, an empty result is final.
[[nodiscard]] std::vector<SlotIndex> find_pinning_slots(const SharedState& shared,
                                                        FrameIndex first_index,
                                                        FrameIndex end_index);

void clear_pins(const SharedState& shared, SlotIndex slot_index);

}  // namespace pagepool
