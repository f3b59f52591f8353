#include "storage/log_summary.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "support/stored_instance.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kLogBlockCount = 4 * kScanSegmentBlockCount;
constexpr Lsn kSegmentLsn = kScanSegmentBlockCount;

// A log of three segments, with a summary of the second one.
class LogSummaryTest : public testing::Test {
 protected:
  LogSummaryTest() {
    for (std::uint32_t number = 0; instance_.next_lsn < 2 * kSegmentLsn + 100; ++number) {
      instance_.append_batch({{number % 500, static_cast<int>(number)}});
    }
    std::vector<LogSegmentSummary> summaries{LogSegmentSummary(kSegmentLsn)};
    expected_log_ = scan_stored_log();
    for (const DecodedBatch& batch : expected_log_.batches) {
      if (batch.header.lsn / kSegmentLsn == 1) summaries[0].add_header(batch.header);
    }
    require_value(write_log_summaries(summary_path_, kLogBlockCount, summaries));
  }

  [[nodiscard]] LogScan scan_stored_log() const {
    const Manifest manifest = require_value(read_manifest(instance_.paths));
    IoPipeline pipeline = require_value(IoPipeline::create());
    const LogRing ring{require_value(open_for_direct_reads(instance_.paths.get_log_path())),
                       manifest.instance};
    return require_value(scan_log(ring, manifest.tail_lsn, pipeline, summary_path_));
  }

  [[nodiscard]] bool has_expected_headers() const {
    return std::ranges::equal(scan_stored_log().batches, expected_log_.batches, {},
                              &DecodedBatch::header, &DecodedBatch::header);
  }

  void erase_blocks(Lsn first_lsn, Lsn end_lsn) const {
    overwrite_file(instance_.paths.get_log_path(), instance_.get_log_offset(first_lsn),
                   std::vector<std::byte>((end_lsn - first_lsn) * kBlockSizeBytes));
  }

  StoredInstance instance_{kLogBlockCount};
  std::string summary_path_ = get_log_summary_path(instance_.paths.data_directory);
  LogScan expected_log_;
};

TEST_F(LogSummaryTest, SummarizedHeadersAreNotReadFromTheLog) {
  erase_blocks(kSegmentLsn + 10, kSegmentLsn + 11);
  EXPECT_TRUE(has_expected_headers());
  std::filesystem::remove(summary_path_);
  EXPECT_EQ(scan_stored_log().end_lsn, kSegmentLsn + 10);
}

TEST_F(LogSummaryTest, DamagedOrTruncatedSummaryChangesNothing) {
  for (const std::uint64_t offset_bytes : {60000, 30001, 4096, 93, 22, 20, 9, 1}) {
    flip_bit(summary_path_, offset_bytes);
    EXPECT_TRUE(has_expected_headers()) << "flipped offset_bytes=" << offset_bytes;
    std::filesystem::resize_file(summary_path_, offset_bytes);
    EXPECT_TRUE(has_expected_headers()) << "truncated at offset_bytes=" << offset_bytes;
  }
}

TEST_F(LogSummaryTest, SummaryDoesNotExtendAnOlderLog) {
  erase_blocks(kSegmentLsn + 10, kLogBlockCount);
  const LogScan log = scan_stored_log();
  EXPECT_EQ(log.end_lsn, kSegmentLsn + 10);
  EXPECT_LT(log.durable_lsn, log.end_lsn);
}

TEST_F(LogSummaryTest, ScanStartsAtATailInsideTheSegment) {
  // The second tail is past the last header that fits in the summary.
  for (const Lsn tail_lsn : {kSegmentLsn + 10, 2 * kSegmentLsn - 10}) {
    require_value(persist_log_tail(instance_.paths, tail_lsn));
    std::erase_if(expected_log_.batches,
                  [&](const DecodedBatch& batch) { return batch.header.lsn < tail_lsn; });
    EXPECT_TRUE(has_expected_headers()) << "tail_lsn=" << tail_lsn;
  }
}

}  // namespace
}  // namespace pagepool
