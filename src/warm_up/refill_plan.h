#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "storage/hot_page_file.h"

namespace pagepool {

struct HotPage {
  PageKey key;
  std::uint8_t usage_count;
};

// Groups the pages of a refill into ranges of one disk read each, and orders those by their
// expected hits per unit of disk time. So a colder page comes early if it is beside a hot one.
class RefillPlan {
 public:
  RefillPlan() = default;
  // Takes whole usage counts from the highest on, until there are `frame_count` pages. It sorts
  // them, so a server runs it in a BackgroundTask.
  RefillPlan(HotPageList list, std::uint64_t frame_count);

  [[nodiscard]] std::uint64_t get_page_count() const { return pages_.size(); }
  // Returns pages of one volume in ascending order, or none at the end.
  [[nodiscard]] std::span<const HotPage> take_next_range();

 private:
  struct Range {
    float priority;
    std::uint32_t first_index;
    std::uint32_t page_count;
  };

  std::vector<HotPage> pages_;  // By key.
  std::vector<Range> ranges_;   // The next one is the last.
};

// With the gaps between them.
[[nodiscard]] inline std::uint32_t count_spanned_pages(std::span<const HotPage> pages) {
  return pages.back().key.page_number - pages.front().key.page_number + 1;
}

}  // namespace pagepool
