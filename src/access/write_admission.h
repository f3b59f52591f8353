#pragma once

#include <algorithm>
#include <cstdint>

#include "layout/shared_state.h"

namespace pagepool {

// Each class of writes has its own budget of unpublished pages and its own queue, so that neither
// can starve the other.
[[nodiscard]] constexpr WriteClass get_write_class(std::uint32_t page_count) {
  constexpr std::uint32_t kMaxSmallPageCount = 16;
  return page_count <= kMaxSmallPageCount ? WriteClass::kSmall : WriteClass::kBulk;
}

// A write of any size is admitted while the result is not negative.
[[nodiscard]] inline std::int64_t get_remaining_page_budget(const SharedState& shared,
                                                            WriteClass write_class) {
  // A stalled log must not turn the whole cache into unpublished writes.
  constexpr std::uint32_t kFramesPerUnpublishedPage = 4;
  // Twice what full batches keep in flight. A longer backlog would add no throughput, and would
  // delay small writes and shrinks.
  constexpr std::int64_t kMaxBulkPageCount = 4096;
  const LogState& log = shared.header->log;
  const std::int64_t limit =
      shared.header->allocator.allocation_limit.load() / kFramesPerUnpublishedPage;
  const std::int64_t bulk_count = log.unpublished_bulk_page_count.load();
  return write_class == WriteClass::kBulk
             ? std::min(limit, kMaxBulkPageCount) - bulk_count
             : limit - (log.unpublished_page_count.load() - bulk_count);
}

// Whether a write may take frames for compressed records. All of those then fit a quarter of the
// pool, beside the two quarters of the budgets.
[[nodiscard]] inline bool has_record_frame_budget(const SharedState& shared,
                                                  std::uint32_t page_count) {
  return shared.header->log.unpublished_page_count.load() + page_count <=
         shared.header->allocator.allocation_limit.load() / 4;
}

// `sign` is 1 for a submitted write of `page_count` pages, and -1 for a completed one.
inline void count_unpublished_pages(LogState& log, std::uint32_t page_count, std::int64_t sign) {
  log.unpublished_page_count.fetch_add(sign * page_count);
  if (get_write_class(page_count) == WriteClass::kBulk) {
    log.unpublished_bulk_page_count.fetch_add(sign * page_count);
  }
}

}  // namespace pagepool
