#include "base/units.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/log.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;

TEST(UnitsTest, ParsesSizesAsPeopleTypeThem) {
  EXPECT_EQ(parse_size("64GB").value(), 64'000'000'000);
  EXPECT_EQ(parse_size(" 64 gb\r\n").value(), 64'000'000'000);
  EXPECT_EQ(parse_size("1.5GiB").value(), 1536 * kMiB);
  EXPECT_EQ(parse_size("512M").value(), 512 * kMiB);
  EXPECT_EQ(parse_size("8192").value(), 8 * kKiB);
}

TEST(UnitsTest, RefusesMalformedSizes) {
  for (const char* text : {"", "GB", "-1", "1,5GiB", "1e3", "nan", "inf", "64 G B", "9000TiB"}) {
    EXPECT_FALSE(parse_size(text).has_value()) << text;
  }
}

TEST(UnitsTest, ParsesAndFormatsDurations) {
  EXPECT_EQ(parse_duration("1.5").value(), 1500ms);
  EXPECT_EQ(parse_duration("250 MS").value(), 250ms);
  EXPECT_EQ(parse_duration("5m").value(), 5min);
  EXPECT_EQ(format_duration(1500ms), "1.5 s");
  EXPECT_EQ(format_size(6400 * kMiB), "6.25 GiB");
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValue) {
  EXPECT_EQ(compute_crc32c(std::as_bytes(std::span(std::string_view("123456789")))), 0xe3069283);
}

TEST(ChecksumTest, PageChecksumsDetectEveryFlippedBit) {
  std::vector<std::byte> page(8192, std::byte{7});
  for (const std::uint32_t checksum : {compute_page_checksum(page), compute_crc32c(page)}) {
    ASSERT_TRUE(matches_page_checksum(page, checksum));
    for (std::size_t bit_index = 0; bit_index < 8 * page.size(); ++bit_index) {
      page[bit_index / 8] ^= std::byte{1} << bit_index % 8;
      ASSERT_FALSE(matches_page_checksum(page, checksum)) << "bit_index=" << bit_index;
      page[bit_index / 8] ^= std::byte{1} << bit_index % 8;
    }
  }
}

TEST(LogTest, EscapesControlCharacters) {
  EXPECT_EQ(escape_control_characters("a\nb\x1b"), "a\\x0ab\\x1b");
}

}  // namespace
}  // namespace pagepool
