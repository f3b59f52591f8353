#pragma once

#include "layout/shared_state.h"
#include "storage/hot_page_file.h"

namespace pagepool {

// Lists the pages that a shrink has evicted and that nobody has read or written since. Their page
// table entries say so, which takes no other memory while the pool is small.
class EvictedPageScan {
 public:
  explicit EvictedPageScan(const SharedState& shared) : shared_(shared) {}

  // Adds those of the next leaves to `list`. Returns true after the last one. The result is a hint.
  [[nodiscard]] bool scan_leaves(HotPageList& list);

 private:
  const SharedState& shared_;
  std::uint32_t volume_index_ = 0;
  std::uint64_t page_number_ = 0;
};

}  // namespace pagepool
