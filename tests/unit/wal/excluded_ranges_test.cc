#include "wal/excluded_ranges.h"

#include <gtest/gtest.h>

#include <memory>
#include <random>
#include <set>

namespace pagepool {
namespace {

class ExcludedRangesTest : public testing::Test {
 protected:
  ExcludedRanges create_ranges(std::uint64_t log_block_count) {
    log_ = std::make_unique<LogState>();
    config_.page_size_bytes = 8192;
    config_.log_block_count = log_block_count;
    return {*log_, config_};
  }

  InstanceConfig config_{};
  std::unique_ptr<LogState> log_;
};

TEST_F(ExcludedRangesTest, NoLaterBatchWritesAnExcludedBlock) {
  constexpr std::uint64_t kBlockCount = 128;
  std::mt19937 engine(1);
  std::size_t skipped_count = 0;
  for (int round = 0; round < 200; ++round) {
    ExcludedRanges ranges = create_ranges(kBlockCount);
    std::set<Lsn> excluded_blocks;
    for (Lsn lsn = 16; lsn < 8 * kBlockCount;) {
      std::uint64_t written_count = 1 + engine() % 6;
      std::uint64_t block_count = written_count;
      if (block_count > ranges.count_contiguous_blocks(lsn)) {
        written_count = 1;
        block_count = ranges.count_padding_blocks(lsn);
      }
      ASSERT_LE(lsn % kBlockCount + block_count, kBlockCount);
      for (Lsn written = lsn; written < lsn + written_count; ++written)
        ASSERT_FALSE(excluded_blocks.contains(written % kBlockCount));
      log_->ordered_lsn.store(lsn + block_count);
      if (engine() % 8 == 0 && ranges.try_add_range({lsn, lsn + written_count})) {
        for (Lsn written = lsn; written < lsn + written_count; ++written)
          excluded_blocks.insert(written % kBlockCount);
      }
      lsn += block_count;
    }
    skipped_count += excluded_blocks.size();
  }
  EXPECT_GT(skipped_count, 1000);
}

TEST_F(ExcludedRangesTest, RefusesARangeThatTheNextLapHasReached) {
  ExcludedRanges ranges = create_ranges(128);
  log_->ordered_lsn.store(128 + 20);
  EXPECT_FALSE(ranges.try_add_range({20, 22}));
  EXPECT_TRUE(ranges.try_add_range({21, 22}));
}

TEST_F(ExcludedRangesTest, SkipsNoMoreThanRecoverySearches) {
  ExcludedRanges ranges = create_ranges(1 << 20);
  const Lsn end_lsn = 16 + get_max_skipped_block_count(config_.page_size_bytes);
  EXPECT_TRUE(ranges.try_add_range({16, end_lsn}));
  EXPECT_FALSE(ranges.try_add_range({end_lsn, end_lsn + 1}));
  ranges.remove_ended_ranges([](Lsn) { return false; });
  EXPECT_TRUE(ranges.try_add_range({end_lsn, end_lsn + 1}));
}

}  // namespace
}  // namespace pagepool
