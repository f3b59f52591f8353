#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "storage/checksum_file.h"
#include "storage/durable_file.h"
#include "storage/log_format.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

BatchHeader make_header(std::uint32_t page_count) {
  BatchHeader header{{1, 2, 3}, 7,       100, 100 + get_batch_block_count(page_count, 8192),
                     90,        0xabcdef};
  for (std::uint32_t index = 0; index < page_count; ++index) {
    header.pages.push_back({{5, index}, index * 7919});
  }
  return header;
}

std::vector<std::byte> encode_header(const BatchHeader& header, std::byte initial_value = {}) {
  std::vector blocks(get_header_block_count(header.pages.size()) * kBlockSizeBytes, initial_value);
  encode_batch_header(header, blocks);
  return blocks;
}

TEST(LogFormatTest, HeadersOfEverySizeAreDecodedAndFillEveryByte) {
  for (const std::uint32_t page_count : {0U, 1U, 164U, 165U, kMaxBatchPageCount}) {
    const BatchHeader header = make_header(page_count);
    const std::vector<std::byte> blocks = encode_header(header);
    EXPECT_EQ(blocks, encode_header(header, std::byte{0xff}));
    EXPECT_EQ(decode_batch_header(blocks).value().header, header);
    EXPECT_FALSE(decode_batch_header(std::span(blocks).first(blocks.size() - kBlockSizeBytes)));
  }
  EXPECT_EQ(get_header_block_count(164), 1U);
  EXPECT_EQ(get_header_block_count(165), 2U);
}

TEST(LogFormatTest, HeaderSurvivesDamageToAnyByteOfOneCopy) {
  const BatchHeader header = make_header(200);
  std::vector<std::byte> blocks = encode_header(header);
  for (std::byte& value : blocks) {
    value ^= std::byte{4};
    ASSERT_EQ(decode_batch_header(blocks).value().header, header);
    value ^= std::byte{4};
  }
  blocks[100] ^= std::byte{4};
  blocks[2048 + 100] ^= std::byte{4};
  EXPECT_FALSE(decode_batch_header(blocks));
}

TEST(LogFormatTest, TagIsRequiredAndSurvivesTheLossOfAnySector) {
  constexpr HeaderTag kTag{0x0123456789abcdef, 100};
  for (const std::uint32_t page_count : {0U, 164U, 335U, 506U, 847U, 1018U, kMaxBatchPageCount}) {
    SCOPED_TRACE(page_count);
    const BatchHeader header = make_header(page_count);
    std::vector<std::byte> blocks = encode_header(header);
    EXPECT_FALSE(decode_batch_header(blocks, kTag));
    EXPECT_TRUE(decode_batch_header(blocks, {kTag.value, header.lsn + 1}));
    encode_batch_header(header, blocks, kTag);
    EXPECT_FALSE(decode_batch_header(blocks, {kTag.value + 1}));
    EXPECT_EQ(decode_batch_header(blocks).value().header, header);
    for (std::size_t offset_bytes = 0; offset_bytes < blocks.size(); offset_bytes += 512) {
      std::vector<std::byte> damaged = blocks;
      std::fill_n(&damaged[offset_bytes], 512, std::byte{0xff});
      EXPECT_EQ(decode_batch_header(damaged, kTag).value().header, header);
    }
  }
}

TEST(ChecksumFileTest, DamageToAnyByteAffectsExactlyOneRecord) {
  ChecksumBlock versions{};
  versions[1] = {(Lsn{1} << kLsnBitCount) - 1, 0x12345678};
  std::vector<std::byte> block(kBlockSizeBytes);
  encode_checksum_block(9, 3, versions, block);
  EXPECT_EQ(decode_checksum_block(9, 3, block), versions);
  for (std::size_t offset = 0; offset < 32; ++offset) {
    block[offset] ^= std::byte{1};
    ChecksumBlock expected = versions;
    expected[offset / 16] = {kDamagedLsn};
    EXPECT_EQ(decode_checksum_block(9, 3, block), expected);
    block[offset] ^= std::byte{1};
  }
}

TEST(ChecksumFileTest, ZeroedAndMisplacedBlocksAreDamagedAndNotUnwritten) {
  const auto is_all_damaged = testing::Each(PageVersion{kDamagedLsn});
  std::vector<std::byte> block(kBlockSizeBytes);
  EXPECT_THAT(decode_checksum_block(9, 0, block), is_all_damaged);
  EXPECT_FALSE(identify_checksum_block(9, block));
  encode_checksum_block(9, 3, ChecksumBlock{}, block);
  EXPECT_THAT(decode_checksum_block(9, 4, block), is_all_damaged);
  EXPECT_THAT(decode_checksum_block(8, 3, block), is_all_damaged);
  EXPECT_EQ(identify_checksum_block(9, block), 3U);
}

TEST(ChecksumFileTest, FileVersionChangesNoRecordAndNeedsOnlyOneIntactCopy) {
  constexpr std::uint64_t kFileVersion = 0xfedcba9876543210;
  ChecksumBlock versions;
  versions.fill({(Lsn{1} << kLsnBitCount) - 1, 0x12345678});
  std::vector<std::byte> block(kBlockSizeBytes);
  encode_checksum_block(9, 0, versions, block);
  EXPECT_EQ(decode_file_version(9, block).value().version, 0U);
  encode_file_version(9, kFileVersion, block);
  EXPECT_EQ(decode_checksum_block(9, 0, block), versions);
  EXPECT_FALSE(decode_file_version(8, block));
  for (std::size_t offset = 7; offset < kBlockSizeBytes; offset += 256) {
    EXPECT_EQ(decode_file_version(9, block).value().version, kFileVersion);
    block[offset] ^= std::byte{0x10};
  }
  EXPECT_FALSE(decode_file_version(9, block));
}

TEST(VolumeNameTest, AcceptsFileNamesAndRefusesPathsAndSeparators) {
  for (const std::string& name :
       {std::string("app.db-journal"), {"données 1"}, std::string(127, 'a')}) {
    EXPECT_TRUE(validate_volume_name(name)) << name;
  }
  for (const std::string& name : {std::string(),
                                  {".."},
                                  {"a/b"},
                                  {"a\\b"},
                                  {"a:1"},
                                  {"a\n"},
                                  std::string("a\0b", 3),
                                  std::string(128, 'a')}) {
    EXPECT_FALSE(validate_volume_name(name)) << name;
  }
}

TEST(DurableFileTest, FindsTheParentOfRelativeAndAbsolutePaths) {
  EXPECT_EQ(get_parent_directory("data"), ".");
  EXPECT_EQ(get_parent_directory("data/"), ".");
  EXPECT_EQ(get_parent_directory("/data"), "/");
  EXPECT_EQ(get_parent_directory("/srv/data//"), "/srv");
}

}  // namespace
}  // namespace pagepool
