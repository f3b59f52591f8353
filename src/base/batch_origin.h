#pragma once

#include <array>
#include <cstdint>

namespace pagepool {

// What the primary that formed a batch has recorded in it. Every member keeps these values.
struct BatchOrigin {
  bool operator==(const BatchOrigin&) const = default;

  std::uint64_t term = 0;            // 0 outside a group.
  std::uint64_t commit_time_us = 0;  // Unix time. It never falls along the log.
  std::array<std::uint8_t, 16> history_id{};
};

}  // namespace pagepool
