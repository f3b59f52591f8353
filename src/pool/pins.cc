#include "pool/pins.h"

#include <algorithm>
#include <optional>

namespace pagepool {
namespace {

// Returns the first slot from `slot_index` on that pins a frame in [first_index, end_index).
std::optional<SlotIndex> find_pinning_slot(const SharedState& shared, SlotIndex slot_index,
                                           FrameIndex first_index, FrameIndex end_index) {
  const std::uint32_t slot_count = shared.header->used_slot_count.load();
  const std::uint32_t group_count = shared.header->used_pin_group_count.load();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (; slot_index < slot_count; ++slot_index) {
    std::uint32_t match_count = 0;
    for (std::uint32_t group_index = 0; group_index < group_count; ++group_index) {
      // A plain copy lets the compiler compare a whole group with vector instructions. A pin that
      // matters was stored before this scan and does not change during it.
      std::array<std::uint32_t, kPinsPerGroup> pins;
      copy_shared_bytes(pins.data(), &get_pin(shared, slot_index, group_index * kPinsPerGroup),
                        sizeof(pins));
      for (const std::uint32_t pin : pins) {
        match_count += pin - 1 - first_index < end_index - first_index ? 1 : 0;
      }
    }
    if (match_count != 0) return slot_index;
  }
  return std::nullopt;
}

// Returns the inherited pins of frames [first_index, end_index), including the released ones.
std::span<Atomic<InheritedPin>> find_inherited_pins(const SharedState& shared,
                                                    FrameIndex first_index, FrameIndex end_index) {
  const auto find_first = [&](FrameIndex index) {
    return std::ranges::partition_point(
        shared.inherited_pins, [=](const auto& pin) { return pin.load().frame_index < index; });
  };
  return {find_first(first_index), find_first(std::max(first_index, end_index))};
}

}  // namespace

std::vector<FrameIndex> list_inherited_pins(const SharedState& shared, FrameIndex first_index,
                                            FrameIndex end_index) {
  std::vector<FrameIndex> indexes;
  for (const auto& element : find_inherited_pins(shared, first_index, end_index)) {
    if (const InheritedPin pin = element.load(); pin.is_released == 0)
      indexes.push_back(pin.frame_index);
  }
  return indexes;
}

void release_inherited_pin(const SharedState& shared, FrameIndex index) {
  find_inherited_pins(shared, index, index + 1).front().store({index, /*is_released=*/1});
}

bool is_frame_pinned(const SharedState& shared, FrameIndex index) {
  const auto inherited_pins = find_inherited_pins(shared, index, index + 1);
  if (!inherited_pins.empty() && inherited_pins.front().load().is_released == 0) return true;
  return find_pinning_slot(shared, /*slot_index=*/0, index, index + 1).has_value();
}

std::vector<Pin> list_pins(const SharedState& shared, FrameIndex first_index,
                           FrameIndex end_index) {
  std::vector<Pin> pins;
  SlotIndex next_index = 0;
  while (const auto slot_index = find_pinning_slot(shared, next_index, first_index, end_index)) {
    // Loaded before the pins, so that a slot's next owner is never blamed for them.
    const SlotOwner owner{*slot_index, shared.slots[*slot_index].incarnation.load()};
    visit_slot_pins(shared, *slot_index, first_index, end_index, [&](FrameIndex index) {
      pins.push_back({owner, index});
    });
    next_index = *slot_index + 1;
  }
  return pins;
}

void clear_pins(const SharedState& shared, SlotIndex slot_index) {
  const std::uint32_t pin_count = shared.header->used_pin_group_count.load() * kPinsPerGroup;
  for (std::uint32_t pin_index = 0; pin_index < pin_count; ++pin_index) {
    get_pin(shared, slot_index, pin_index).store_release(0);
  }
}

}  // namespace pagepool
