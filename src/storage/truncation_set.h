#pragma once

#include <algorithm>
#include <cstdint>
#include <unordered_map>
#include <vector>

#include "base/volume_record.h"

namespace pagepool {

// Tells which images any number of truncations have voided.
class TruncationSet {
 public:
  // Call it in LSN order.
  void add_truncation(const Truncation& truncation) {
    std::vector<Truncation>& stack = stacks_[truncation.volume_index];
    while (!stack.empty() && stack.back().page_count >= truncation.page_count) stack.pop_back();
    stack.push_back(truncation);
  }

  [[nodiscard]] bool voids_image(PageKey key, Lsn lsn) const {
    const auto stack = stacks_.find(get_volume_index(key.volume_id));
    if (stack == stacks_.end()) return false;
    const auto next =
        std::partition_point(stack->second.begin(), stack->second.end(),
                             [lsn](const Truncation& other) { return other.lsn <= lsn; });
    return next != stack->second.end() && key.page_number >= next->page_count;
  }

 private:
  // By volume index. Each has ascending LSNs and ascending page counts.
  std::unordered_map<std::uint32_t, std::vector<Truncation>> stacks_;
};

}  // namespace pagepool
