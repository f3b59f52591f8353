#include <gtest/gtest.h>

#include <random>

#include "base/checksum.h"
#include "storage/log_format.h"
#include "storage/log_slots.h"
#include "storage/page_record.h"

namespace pagepool {
namespace {

constexpr BatchGeometry kPackedGeometry{.page_size_bytes = 8192, .is_packed = true};
constexpr std::uint32_t kPackedPageBytes = kPackedGeometry.page_size_bytes;
constexpr HeaderTag kPackedTag{0x1234567890};

// Returns `random_size_bytes` random bytes, and then zeros.
std::vector<std::byte> make_partly_random_page(std::size_t random_size_bytes, std::uint32_t seed) {
  std::mt19937 generator(seed);
  std::vector<std::byte> page(kPackedPageBytes);
  for (std::byte& value : std::span(page).first(random_size_bytes))
    value = static_cast<std::byte>(generator());
  return page;
}

BatchHeader make_packed_header(const std::vector<std::uint32_t>& record_sizes, Lsn lsn = 100) {
  BatchHeader header{.instance_id = {1, 2},
                     .epoch = 3,
                     .lsn = lsn,
                     .next_lsn = lsn + kPackedGeometry.count_blocks(record_sizes.size()),
                     .durable_lsn = 90,
                     .previous_checksum = 5,
                     .format_version = kPackedFormatVersion,
                     .committed_lsn = 80,
                     .origin = {6, 7, {8}}};
  for (std::uint32_t page_number = 0; const std::uint32_t size_bytes : record_sizes)
    header.pages.push_back({{1 << 17, page_number++}, 9, size_bytes});
  return header;
}

std::vector<std::byte> encode_packed_blocks(const BatchHeader& header) {
  std::vector<std::byte> blocks(count_header_blocks(header) * kBlockSizeBytes);
  encode_batch_header(header, blocks, kPackedTag);
  return blocks;
}

TEST(PackedBatchTest, EitherCopyOfEachKindOfHeaderSuffices) {
  std::vector headers(3, make_packed_header({}));
  headers[1].volume_record = VolumeRecord{1 << 17, VolumeState::kLive, 4};
  headers[2].group_record.assign(kGroupRecordSizeBytes, std::byte{1});
  for (const std::size_t page_count : {1, 120, 121, 1024})
    headers.push_back(make_packed_header(std::vector<std::uint32_t>(page_count, 100)));
  for (const BatchHeader& header : headers) {
    EXPECT_TRUE(has_valid_sizes(header, kPackedGeometry));
    EXPECT_FALSE(has_valid_sizes(header, {kPackedPageBytes, /*is_packed=*/false}));
    const std::vector<std::byte> intact_blocks = encode_packed_blocks(header);
    EXPECT_FALSE(decode_batch_header(intact_blocks, {kPackedTag.value ^ 1}));
    for (const std::size_t offset : {0, 4, 8, 24, 127}) {
      std::vector<std::byte> blocks = intact_blocks;
      blocks[offset] ^= std::byte{1};
      EXPECT_EQ(decode_batch_header(blocks, kPackedTag).value().header, header);
      blocks[kFragmentSizeBytes + offset] ^= std::byte{1};
      EXPECT_FALSE(decode_batch_header(blocks, kPackedTag));
    }
  }
}

TEST(PackedBatchTest, PlainRecordsComeFirst) {
  const BatchHeader header = make_packed_header({9, 8192, 16, 8192, 1});
  EXPECT_EQ(
      locate_stored_images(header, kPackedPageBytes),
      (std::vector<ImageExtent>{{20480, 9}, {4096, 8192}, {20496, 16}, {12288, 8192}, {20512, 1}}));
  EXPECT_EQ(get_stored_batch_size(header, kPackedPageBytes), 6 * kBlockSizeBytes);
}

TEST(PackedBatchTest, RefusesRecordSizesBetweenTheLimits) {
  EXPECT_TRUE(has_valid_sizes(make_packed_header({7168}), kPackedGeometry));
  for (const std::uint32_t size_bytes : {7169U, 8191U, 8193U, UINT32_MAX})
    EXPECT_FALSE(has_valid_sizes(make_packed_header({size_bytes}), kPackedGeometry));
}

TEST(PackedBatchTest, OnlyASupersededPageMayLackItsRecord) {
  BatchHeader header = make_packed_header({0, 50});
  EXPECT_FALSE(decode_batch_header(encode_packed_blocks(header)));
  header.pages[1].key = header.pages[0].key;
  EXPECT_TRUE(decode_batch_header(encode_packed_blocks(header)));
  const std::vector<LoggedPage> pages = list_logged_pages(header, kPackedPageBytes);
  EXPECT_EQ(pages, (std::vector<LoggedPage>{{header.pages[1].key, {103, 9}, {101 * 4096, 50}}}));
  std::swap(header.pages[0], header.pages[1]);
  EXPECT_FALSE(decode_batch_header(encode_packed_blocks(header)));
}

TEST(PackedBatchTest, ParityRestoresAnySectorButNotTwoDistantOnes) {
  BatchHeader header = make_packed_header(std::vector<std::uint32_t>(6));
  std::vector<std::vector<std::byte>> records;
  PageCompressor compressor(kPackedPageBytes);
  for (const std::size_t random_size_bytes : {3000, 10, 8192, 20, 700, 5000}) {
    const std::vector<std::byte> page = make_partly_random_page(random_size_bytes, records.size());
    std::span<const std::byte> record = compressor.compress_page(page);
    if (record.empty()) record = page;
    header.pages[records.size()].checksum = compute_page_checksum(page);
    header.pages[records.size()].record_size_bytes = record.size();
    records.emplace_back(record.begin(), record.end());
  }
  std::vector intact_blocks(get_stored_batch_size(header, kPackedPageBytes), std::byte{0xff});
  const std::vector<ImageExtent> extents = locate_stored_images(header, kPackedPageBytes);
  encode_batch_header(header, intact_blocks);
  for (std::size_t index = 0; index < records.size(); ++index)
    std::ranges::copy(records[index], &intact_blocks[extents[index].offset_bytes]);
  finish_stored_batch(header, extents, intact_blocks);
  ASSERT_TRUE(find_damaged_images(header, kPackedPageBytes, intact_blocks).empty());

  for (std::size_t offset = kBlockSizeBytes; offset < extents.back().offset_bytes + 5000;
       offset += 512) {
    std::vector<std::byte> blocks = intact_blocks;
    std::fill_n(&blocks[offset], 512, std::byte{0x55});
    std::vector<std::byte> worse_blocks = blocks;
    EXPECT_EQ(repair_images(header, kPackedPageBytes, blocks), offset / 4096 * 4096);
    EXPECT_EQ(blocks, intact_blocks);
    worse_blocks[offset < 12288 ? 13000 : 5000] ^= std::byte{1};
    EXPECT_FALSE(repair_images(header, kPackedPageBytes, worse_blocks));
  }
}

TEST(PackedBatchTest, RetaggedBatchesKeepTheirChecksums) {
  const std::vector headers = {make_packed_header({40, 8192}, 100), make_packed_header({}, 105)};
  std::vector<std::byte> blocks(6 * kBlockSizeBytes);
  const auto get_blocks = [&](Lsn lsn) { return std::span(blocks).subspan((lsn - 100) * 4096); };
  std::vector<std::uint32_t> checksums;
  checksums.reserve(headers.size());
  for (const BatchHeader& header : headers)
    checksums.push_back(encode_batch_header(header, get_blocks(header.lsn), kPackedTag));
  const HeaderTag new_tag = get_slot_tag(kPackedTag, /*generation=*/7);
  EXPECT_FALSE(retag_batches(blocks, 101, kPackedTag, new_tag));
  ASSERT_TRUE(retag_batches(blocks, 100, kPackedTag, new_tag));
  for (std::size_t index = 0; index < headers.size(); ++index) {
    const std::span<const std::byte> header_blocks = get_blocks(headers[index].lsn);
    EXPECT_FALSE(decode_batch_header(header_blocks, kPackedTag));
    EXPECT_EQ(decode_batch_header(header_blocks, new_tag).value().checksum, checksums[index]);
  }
}

TEST(PageRecordTest, RecordMustDecodeToAWholePageWithItsChecksum) {
  const std::vector<std::byte> page = make_partly_random_page(1000, /*seed=*/1);
  const std::uint32_t checksum = compute_page_checksum(page);
  PageCompressor compressor(kPackedPageBytes);
  const std::span<const std::byte> record = compressor.compress_page(page);
  std::vector<std::byte> buffer(kPackedPageBytes);
  EXPECT_TRUE(std::ranges::equal(decode_record(record, checksum, buffer), page));
  // The buffer still has the page, so only the length tells these apart.
  for (std::size_t size_bytes = 0; size_bytes < record.size(); ++size_bytes)
    EXPECT_TRUE(decode_record(record.first(size_bytes), checksum, buffer).empty());
  EXPECT_TRUE(decode_record(record, checksum + 1, buffer).empty());
  EXPECT_EQ(decode_record(page, checksum, buffer).data(), page.data());
}

TEST(PageRecordTest, RandomPagesDelayOnlyThePagesThatLookRandom) {
  PageCompressor compressor(kPackedPageBytes);
  for (std::uint32_t seed = 0; seed < 150; ++seed) {
    EXPECT_TRUE(compressor.compress_page(make_partly_random_page(8192, seed)).empty());
    EXPECT_FALSE(compressor.compress_page(make_partly_random_page(5000, seed)).empty());
  }
  std::vector<std::byte> repetitive_page = make_partly_random_page(4096, /*seed=*/1);
  std::copy_n(repetitive_page.begin(), 4096, repetitive_page.begin() + 4096);
  int skipped_count = 0;
  while (skipped_count <= 64 && compressor.compress_page(repetitive_page).empty()) ++skipped_count;
  EXPECT_GT(skipped_count, 0);
  EXPECT_LE(skipped_count, 64);
  EXPECT_FALSE(compressor.compress_page(repetitive_page).empty());
}

}  // namespace
}  // namespace pagepool
