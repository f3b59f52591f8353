#include "warm_up/evicted_page_scan.h"

#include "pool/page_table.h"

namespace pagepool {

bool EvictedPageScan::scan_leaves(HotPageList& list) {
  constexpr int kLeavesPerStep = 256;
  for (int count = 0; count < kLeavesPerStep; ++count) {
    if (volume_index_ >= shared_.get_used_volumes().size()) return true;
    const VolumeStatus volume = shared_.volumes[volume_index_].status.load();
    if (page_number_ >= volume.page_count) {
      ++volume_index_;
      page_number_ = 0;
      continue;
    }
    const auto first_number = static_cast<std::uint32_t>(page_number_);
    const Atomic<PageEntry>* entries =
        PageTable(shared_).find_record({volume.id, first_number}).entry;
    for (std::uint32_t index = 0; entries != nullptr && index < kPagesPerLeaf; ++index) {
      if (const auto usage_count = entries[index].load().get_shrink_usage_count())
        list[*usage_count].push_back({volume.id, first_number + index});
    }
    page_number_ += kPagesPerLeaf;
  }
  return false;
}

}  // namespace pagepool
