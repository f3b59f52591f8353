#pragma once

#include <optional>

#include "layout/shared_state.h"

namespace pagepool {

// The segments of the log's slots, from the retained LSN up to StoreState::assigned_end_lsn.
class SlotTable {
 public:
  explicit SlotTable(const SharedState& shared) : slots_(shared.log_slots) {}

  // Returns nothing if the slot has no segment yet, or a later slot has taken its element. The
  // segment of a slot below the retained LSN may have other contents.
  [[nodiscard]] std::optional<LogSlot> find_slot(std::uint64_t slot_number) const {
    const LogSlot slot = slots_[slot_number % slots_.size()].load();
    return slot.slot_number == slot_number && slot.generation != 0 ? std::optional(slot)
                                                                   : std::nullopt;
  }

  // For recovery and the checkpointer.
  void store_slot(const LogSlot& slot, CheckpointerView view = {}) {
    slots_[slot.slot_number % slots_.size()].store(slot, view);
  }

 private:
  std::span<PublishedValue<LogSlot, Owner::kCheckpointer>> slots_;
};

}  // namespace pagepool
