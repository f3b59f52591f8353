#include "warm_up/refill_plan.h"

#include <algorithm>
#include <utility>

#include "access/disk_read.h"

namespace pagepool {
namespace {

// On a disk with 3,000 operations and 125 MiB per second, a read costs as much as five more pages.
constexpr std::uint32_t kReadCostInPages = 5;

bool can_extend_range(std::span<const HotPage> range, PageKey key) {
  return key.volume_id == range.front().key.volume_id &&
         key.page_number - range.back().key.page_number <= kReadCostInPages &&
         key.page_number - range.front().key.page_number < kMaxMergedPageCount;
}

}  // namespace

RefillPlan::RefillPlan(HotPageList list, std::uint64_t frame_count) {
  for (std::size_t count = list.size(); count-- != 0 && pages_.size() < frame_count;) {
    for (const PageKey key : std::exchange(list[count], {}))
      pages_.push_back({key, static_cast<std::uint8_t>(count)});
  }
  std::ranges::sort(pages_, {}, &HotPage::key);
  const auto has_same_key = [](HotPage left, HotPage right) { return left.key == right.key; };
  pages_.erase(std::unique(pages_.begin(), pages_.end(), has_same_key), pages_.end());

  for (std::span<const HotPage> rest = pages_; !rest.empty();) {
    std::uint32_t count = 1;
    while (count < rest.size() && can_extend_range(rest.first(count), rest[count].key)) ++count;
    float hit_count = 0;
    for (const HotPage& page : rest.first(count)) hit_count += 0.25F + page.usage_count;
    ranges_.push_back({hit_count / (kReadCostInPages + count_spanned_pages(rest.first(count))),
                       static_cast<std::uint32_t>(pages_.size() - rest.size()), count});
    rest = rest.subspan(count);
  }
  std::ranges::sort(ranges_, [](const Range& left, const Range& right) {
    if (left.priority != right.priority) return left.priority < right.priority;
    return left.first_index > right.first_index;
  });
}

std::span<const HotPage> RefillPlan::take_next_range() {
  if (ranges_.empty()) return {};
  const Range range = ranges_.back();
  ranges_.pop_back();
  return std::span(pages_).subspan(range.first_index, range.page_count);
}

}  // namespace pagepool
