#pragma once

#include <algorithm>
#include <cstdint>

#include "layout/shared_state.h"

namespace pagepool {

// The log blocks that a killed wal_writer's I/O can still overwrite. Such a write is harmless in
// its own lap of the ring, where the successor writes the same bytes. Each later lap skips the
// blocks with an empty batch, whose header needs the block before them.
class ExcludedRanges {
 public:
  ExcludedRanges(LogState& log, std::uint64_t log_block_count)
      : log_(log), log_block_count_(log_block_count), ranges_(log.excluded_ranges.load()) {}

  // Returns false if the range cannot be skipped. The next lap must then stop before it.
  bool try_add_range(ExcludedRange range) {
    if (range.first_lsn == range.end_lsn) return true;
    const auto element = std::ranges::find_if(ranges_, [&](const ExcludedRange& other) {
      return other.end_lsn == 0 || other.first_lsn == range.first_lsn;
    });
    // Every lap has a header in its first block.
    if (element == ranges_.end() || round_up(range.first_lsn, log_block_count_) < range.end_lsn ||
        range.end_lsn - range.first_lsn > log_block_count_ / 4) {
      return false;
    }
    *element = range;
    log_.excluded_ranges.store(ranges_);
    return true;
  }

  // Call it once no I/O of a predecessor is in flight.
  void clear_ranges() {
    if (ranges_.front().end_lsn != 0) log_.excluded_ranges.store(ranges_ = {});
  }

  // Returns the most blocks that a batch at `lsn` may write. A batch never wraps.
  [[nodiscard]] std::uint64_t count_contiguous_blocks(Lsn lsn) const {
    return std::min(get_wrap_lsn(lsn), find_excluded_lsn(lsn + 1) - 1) - lsn;
  }

  // Returns the length of the empty batch at `lsn` that ends after the next range or at the wrap.
  [[nodiscard]] std::uint64_t count_padding_blocks(Lsn lsn) const {
    Lsn end_lsn = std::min(get_wrap_lsn(lsn), find_excluded_lsn(lsn + 1));
    while (find_excluded_lsn(end_lsn) == end_lsn) ++end_lsn;
    return end_lsn - lsn;
  }

  // Whether padding from `lsn` on reaches `block_count` contiguous blocks within one lap.
  [[nodiscard]] bool has_gap(Lsn lsn, std::uint64_t block_count) const {
    const Lsn end_lsn = lsn + log_block_count_;
    while (lsn <= end_lsn && count_contiguous_blocks(lsn) < block_count)
      lsn += count_padding_blocks(lsn);
    return lsn <= end_lsn;
  }

 private:
  [[nodiscard]] Lsn get_wrap_lsn(Lsn lsn) const { return round_up(lsn + 1, log_block_count_); }

  // Returns the first excluded LSN from `lsn` on, or UINT64_MAX.
  [[nodiscard]] Lsn find_excluded_lsn(Lsn lsn) const {
    Lsn excluded_lsn = UINT64_MAX;
    for (const auto& [first_lsn, end_lsn] : ranges_) {
      if (end_lsn == 0) break;
      const Lsn distance = round_up(std::max(lsn, end_lsn) - end_lsn + 1, log_block_count_);
      excluded_lsn = std::min(excluded_lsn, std::max(lsn, first_lsn + distance));
    }
    return excluded_lsn;
  }

  LogState& log_;
  std::uint64_t log_block_count_;
  ExcludedRangeArray ranges_;
};

}  // namespace pagepool
