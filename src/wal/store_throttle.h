#pragma once

#include <algorithm>

#include "wal/write_throttle.h"

namespace pagepool {

// Slows writes as they approach the end of the space that the store's free segments give them.
class StoreThrottle final : public WriteThrottle {
 public:
  explicit StoreThrottle(const SharedState& shared)
      : WriteThrottle(shared), space_(shared.header->store.space) {}

  [[nodiscard]] std::uint64_t count_admitted_blocks(Lsn head_lsn,
                                                    std::uint64_t free_count) const override {
    return std::min(free_count, count_page_blocks(head_lsn));
  }

  // `admitted_count` also ends with the assigned slots, which say nothing about the free space.
  [[nodiscard]] TimePoint get_resume_time(std::uint64_t /*admitted_count*/) const override {
    return compute_resume_time(count_page_blocks(log_.ordered_lsn.load()),
                               space_.throttle_block_count.load());
  }

 private:
  [[nodiscard]] std::uint64_t count_page_blocks(Lsn head_lsn) const {
    return std::max(space_.page_end_lsn.load(), head_lsn) - head_lsn;
  }

  const StoreSpaceState& space_;
};

}  // namespace pagepool
