#pragma once

#include <array>
#include <cstdint>

namespace pagepool {

// Tracks the blocks to which a member's record is written in turn. A write can be torn, so it must
// spare the newest durable record, and each one that a flush in flight may make durable.
class RecordSlots {
 public:
  static constexpr std::uint32_t kSlotCount = 4;

  [[nodiscard]] bool is_reusable(std::uint32_t index, std::uint64_t durable_sequence) const {
    return sequences_[index] == 0 || sequences_[index] < durable_sequence;
  }
  // Call it once the write has succeeded.
  void record_write(std::uint32_t index, std::uint64_t sequence) { sequences_[index] = sequence; }
  // The later records may have been discarded, and are written again.
  void forget_writes(std::uint64_t durable_sequence) {
    for (std::uint64_t& sequence : sequences_) {
      if (sequence > durable_sequence) sequence = 0;
    }
  }

 private:
  std::array<std::uint64_t, kSlotCount> sequences_{};
};

}  // namespace pagepool
