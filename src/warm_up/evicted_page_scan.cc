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
        add_page(list, {volume.id, first_number + index}, *usage_count);
    }
    page_number_ += kPagesPerLeaf;
  }
  return false;
}

void EvictedPageScan::add_page(HotPageList& list, PageKey key, std::uint8_t usage_count) {
  if (remaining_count_ != 0) {
    --remaining_count_;
  } else {
    std::uint8_t lowest_count = 0;
    while (lowest_count < usage_count && list[lowest_count].empty()) ++lowest_count;
    if (lowest_count == usage_count) return;
    list[lowest_count].pop_back();
  }
  list[usage_count].push_back(key);
}

}  // namespace pagepool
