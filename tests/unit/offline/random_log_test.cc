// Compares the readers of the log with a sequential one, on seeded random histories.

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "offline/log_search.h"
#include "storage/log_summary.h"
#include "support/stored_instance.h"

namespace pagepool {
namespace {

// A log with discarded and torn batches, skipped ranges, and page images that encode headers.
class RandomLog {
 public:
  static constexpr std::uint64_t kBlockCount = 4 * kScanSegmentBlockCount;

  RandomLog(std::uint64_t seed, bool has_tag) : random_(seed) {
    ring.instance = {.instance_id = {7},
                     .page_size_bytes = kBlockSizeBytes,
                     .log_block_count = kBlockCount,
                     .start_epoch = 1};
    if (has_tag) ring.header_tag.value = random_();
    for (std::uint64_t step_count = choose_number(10, 80); step_count > 0; --step_count) {
      const std::uint64_t choice = choose_number(0, 5);
      if (choice == 0) crash_and_start();
      append_batch(choice <= 1 ? 0 : choose_number(0, 300),
                   choice <= 1 ? choose_number(0, 600) : 0);
    }
    if (choose_number(0, 1) == 0) write_unlinked_batches();
  }

  // Writes the file, and the summaries of about half of the segments.
  void store_files() {
    const File file = require_value(File::open_path(log_path_, O_RDWR | O_CREAT | O_TRUNC));
    require_value(file.set_size(kBlockCount * kBlockSizeBytes));
    for (const auto& [index, block] : blocks_)
      require_value(file.write_at(index * kBlockSizeBytes, block));
    ring.file = std::make_shared<const File>(require_value(File::open_path(log_path_, O_RDONLY)));
    std::vector<LogSegmentSummary> summaries;
    for (const BatchHeader& header : acknowledged_headers) {
      const Lsn segment_lsn = round_down(header.lsn, kScanSegmentBlockCount);
      if (summaries.empty() || summaries.back().get_segment_lsn() != segment_lsn)
        summaries.emplace_back(segment_lsn);
      summaries.back().add_header(header);
    }
    std::erase_if(summaries, [&](const LogSegmentSummary&) { return choose_number(0, 1) == 0; });
    require_value(write_log_summaries(summary_path, kBlockCount, summaries));
  }

  void erase_block(Lsn lsn) { blocks_.erase(lsn % kBlockCount); }

  [[nodiscard]] Lsn get_tail_lsn() const { return acknowledged_headers.front().lsn; }

  [[nodiscard]] std::deque<BatchHeader> read_sequentially() const {
    std::deque<BatchHeader> headers;
    std::optional<std::uint32_t> checksum;
    for (Lsn lsn = get_tail_lsn();; lsn = headers.back().next_lsn) {
      std::vector<std::byte> bytes(ring.get_max_header_block_count(lsn) * kBlockSizeBytes);
      require_value(ring.file->read_at(ring.get_offset_bytes(lsn), bytes));
      const std::optional<DecodedBatch> batch = ring.decode_header(lsn, bytes);
      if (!batch || !ring.is_successor(batch->header, lsn, checksum)) return headers;
      headers.push_back(batch->header);
      checksum = batch->checksum;
    }
  }

  TemporaryDirectory directory;
  std::string summary_path = get_log_summary_path(directory.get_path());
  LogRing ring;
  std::deque<BatchHeader> acknowledged_headers;  // From the tail on.

 private:
  std::uint64_t choose_number(std::uint64_t min_value, std::uint64_t max_value) {
    return min_value + random_() % (max_value - min_value + 1);
  }

  // Only a tag distinguishes an image outside the acknowledged batches from a header.
  std::vector<std::byte> craft_image(Lsn lsn) {
    if (ring.header_tag.value != 0) lsn += choose_number(0, 1) * kBlockCount;
    std::vector<std::byte> image(kBlockSizeBytes);
    encode_batch_header({ring.instance.instance_id, ring.instance.start_epoch + choose_number(0, 1),
                         lsn, lsn + choose_number(1, ring.count_blocks_until_wrap(lsn)), lsn},
                        image);
    return image;
  }

  DecodedBatch write_batch(Lsn lsn, std::uint32_t previous_checksum, std::uint64_t page_count,
                           std::uint64_t skipped_count, bool has_crafted_images) {
    std::uint64_t block_count = get_batch_block_count(page_count, kBlockSizeBytes) + skipped_count;
    if (block_count > ring.count_blocks_until_wrap(lsn)) {
      page_count = 0;
      block_count = ring.count_blocks_until_wrap(lsn);
    }
    while (!acknowledged_headers.empty() && lsn + block_count > get_tail_lsn() + kBlockCount) {
      acknowledged_headers.erase(
          acknowledged_headers.begin(),
          acknowledged_headers.begin() + choose_number(1, acknowledged_headers.size() - 1));
    }
    BatchHeader header{
        ring.instance.instance_id, ring.instance.start_epoch, lsn, lsn + block_count, head_lsn_,
        previous_checksum};
    header.pages.assign(page_count, {{1, 2}, zero_page_checksum_});
    blocks_.erase(blocks_.lower_bound(lsn % kBlockCount),
                  blocks_.lower_bound(lsn % kBlockCount +
                                      get_batch_block_count(page_count, kBlockSizeBytes)));
    for (std::size_t index = 0; has_crafted_images && index < page_count; ++index) {
      if (choose_number(0, 40) != 0) continue;
      const Lsn image_lsn = get_image_lsn(header, index, kBlockSizeBytes);
      header.pages[index].checksum =
          compute_page_checksum(blocks_[image_lsn % kBlockCount] = craft_image(image_lsn));
    }
    std::vector<std::byte> bytes(get_header_block_count(page_count) * kBlockSizeBytes);
    const std::uint32_t checksum = encode_batch_header(header, bytes, ring.header_tag);
    for (auto block = bytes.begin(); block != bytes.end(); block += kBlockSizeBytes)
      blocks_[lsn++ % kBlockCount].assign(block, block + kBlockSizeBytes);
    return {header, checksum};
  }

  void append_batch(std::uint64_t page_count, std::uint64_t skipped_count) {
    const DecodedBatch batch = write_batch(head_lsn_, head_checksum_, page_count, skipped_count,
                                           /*has_crafted_images=*/true);
    acknowledged_headers.push_back(batch.header);
    head_lsn_ = batch.header.next_lsn;
    head_checksum_ = batch.checksum;
  }

  // The first of them is torn, and lacks its header.
  void write_unlinked_batches() {
    DecodedBatch batch{{.next_lsn = head_lsn_}, head_checksum_};
    for (std::uint64_t count = choose_number(1, 3); count > 0; --count) {
      batch = write_batch(batch.header.next_lsn, batch.checksum, choose_number(1, 700),
                          /*skipped_count=*/0, /*has_crafted_images=*/ring.header_tag.value != 0);
    }
    erase_block(head_lsn_);
  }

  void crash_and_start() {
    write_unlinked_batches();
    ++ring.instance.start_epoch;
    ring.instance.epoch_start_lsn = head_lsn_;
  }

  std::mt19937_64 random_;
  std::string log_path_ = directory.get_path() + "/wal";
  std::uint32_t zero_page_checksum_ = compute_page_checksum(StoredInstance::make_page(0));
  std::map<std::uint64_t, std::vector<std::byte>> blocks_;  // By index. All others are zeros.
  Lsn head_lsn_ = kFirstLsn;
  std::uint32_t head_checksum_ = 0;
};

class RandomLogTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::uint64_t kSeedCount = 30;

  LogScan scan_and_compare(const RandomLog& log, const std::string& summary_path) {
    LogScan scan = require_value(scan_log(log.ring, log.get_tail_lsn(), pipeline_, summary_path));
    EXPECT_TRUE(
        std::ranges::equal(scan.batches, log.read_sequentially(), {}, &DecodedBatch::header));
    return scan;
  }

  IoPipeline pipeline_ = require_value(IoPipeline::create());
};

TEST_P(RandomLogTest, ScanReturnsTheAcknowledgedChainOrDetectsItsLoss) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RandomLog log(seed, GetParam());
    log.store_files();
    ASSERT_TRUE(log.read_sequentially() == log.acknowledged_headers);
    const LogScan scan = scan_and_compare(log, seed % 2 == 0 ? log.summary_path : "");
    EXPECT_LE(scan.durable_lsn, scan.end_lsn);
    EXPECT_LE(scan.epoch, log.ring.instance.start_epoch);
    if (log.acknowledged_headers.size() == 1) continue;

    const Lsn lost_lsn = log.acknowledged_headers[seed % (log.acknowledged_headers.size() - 1)].lsn;
    log.erase_block(lost_lsn);
    log.store_files();
    const LogScan damaged_scan = scan_and_compare(log, "");
    EXPECT_GT(std::max(damaged_scan.durable_lsn, log.ring.instance.epoch_start_lsn), lost_lsn);
  }
}

TEST_P(RandomLogTest, SearchReturnsTheAcknowledgedImages) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RandomLog log(seed, GetParam());
    log.store_files();
    // As in a restore, the instance record is that of the first batch's epoch.
    const auto first = log.acknowledged_headers.begin() + seed % log.acknowledged_headers.size();
    log.ring.instance.start_epoch = first->epoch;
    log.ring.instance.epoch_start_lsn = first->lsn;
    std::vector<Lsn> expected_lsns;
    for (auto header = first; header != log.acknowledged_headers.end(); ++header) {
      for (std::size_t index = 0; index < header->pages.size(); ++index)
        expected_lsns.push_back(get_image_lsn(*header, index, kBlockSizeBytes));
    }
    const LogRemainder remainder = search_log(log.ring, first->lsn, /*durable_lsn=*/0);
    EXPECT_TRUE(remainder.gaps.empty());
    EXPECT_EQ(remainder.end_lsn, log.acknowledged_headers.back().next_lsn);
    EXPECT_TRUE(std::ranges::equal(remainder.images, expected_lsns, {},
                                   [](const LoggedPage& page) { return page.version.lsn; }));
  }
}

INSTANTIATE_TEST_SUITE_P(HasTag, RandomLogTest, testing::Bool());

}  // namespace
}  // namespace pagepool
