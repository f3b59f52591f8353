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

TEST(LogTest, EscapesControlCharacters) {
  EXPECT_EQ(escape_control_characters("a\nb\x1b"), "a\\x0ab\\x1b");
}

}  // namespace
}  // namespace pagepool
