#pragma once

#include <algorithm>
#include <cstdint>

#include "layout/shared_state.h"
#include "storage/log_format.h"

namespace pagepool {

// The log blocks that a stuck write, or a killed wal_writer's I/O, can still overwrite. Such a
// write is harmless in its own lap of the ring, where its repetition has stored the same bytes.
// Each later lap skips the blocks with an empty batch, whose header needs the block before them.
class ExcludedRanges {
 public:
  ExcludedRanges(LogState& log, const InstanceConfig& config)
      : log_(log),
        log_block_count_(config.get_wrap_block_count()),
        // The members of a group have one sequence of batches, so none can skip blocks by itself.
        // The lock of a segment protects it instead.
        max_block_count_(config.is_group_member || config.has_feature(TestFeature::kSegments)
                             ? 0
                             : std::min(log_block_count_ / 4,
                                        get_max_skipped_block_count(config.page_size_bytes))),
        ranges_(log.excluded_ranges.load()) {}

  // Returns false if the range cannot be skipped. The next lap must then stop before it.
  bool try_add_range(ExcludedRange range) {
    if (range.first_lsn == range.end_lsn) return true;
    // Every lap has a header in its first block, and the next one needs the block before the range.
    if (round_up(range.first_lsn, log_block_count_) < range.end_lsn ||
        log_.ordered_lsn.load() >= range.first_lsn + log_block_count_) {
      return false;
    }
    ExcludedRangeArray ranges = ranges_;
    const auto element = std::ranges::find_if(ranges, [&](const ExcludedRange& other) {
      return other.end_lsn == 0 || other.first_lsn == range.first_lsn;
    });
    if (element == ranges.end()) return false;
    *element = {range.first_lsn, std::max(range.end_lsn, element->end_lsn)};
    std::uint64_t block_count = 0;
    for (const auto& [first_lsn, end_lsn] : ranges) block_count += end_lsn - first_lsn;
    if (block_count > max_block_count_) return false;
    log_.excluded_ranges.store(ranges_ = ranges);
    return true;
  }

  // Removes each range for whose first LSN `has_io_in_flight` returns false.
  template <typename Predicate>
  void remove_ended_ranges(const Predicate& has_io_in_flight) {
    if (ranges_.front().end_lsn == 0) return;
    const auto end =
        std::remove_if(ranges_.begin(), ranges_.end(), [&](const ExcludedRange& range) {
          return range.end_lsn == 0 || !has_io_in_flight(range.first_lsn);
        });
    std::fill(end, ranges_.end(), ExcludedRange{});
    log_.excluded_ranges.store(ranges_);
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
  std::uint64_t max_block_count_;  // Of all ranges together.
  ExcludedRangeArray ranges_;
};

}  // namespace pagepool
