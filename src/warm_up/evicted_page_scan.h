#pragma once

#include "layout/shared_state.h"
#include "storage/hot_page_file.h"

namespace pagepool {

// Lists the pages that a shrink has evicted and that nobody has read or written since. Their page
// table entries say so, which takes no other memory while the pool is small.
class EvictedPageScan {
 public:
  // The list gets at most `max_page_count` pages, those with the highest usage counts.
  EvictedPageScan(const SharedState& shared, std::uint64_t max_page_count)
      : shared_(shared), remaining_count_(max_page_count) {}

  // Adds those of the next leaves to `list`. Returns true after the last one. The result is a hint.
  [[nodiscard]] bool scan_leaves(HotPageList& list);

 private:
  void add_page(HotPageList& list, PageKey key, std::uint8_t usage_count);

  const SharedState& shared_;
  std::uint64_t remaining_count_;  // Of the pages that the list can still take.
  std::uint32_t volume_index_ = 0;
  std::uint64_t page_number_ = 0;
};

}  // namespace pagepool
