#include "bench/page_contents.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <string>

#include "base/checksum.h"

namespace pagepool::bench {
namespace {

constexpr std::size_t kSectorSizeBytes = 512;

std::string make_page(const PageContents& contents, std::size_t size_bytes, PageLabel label) {
  std::string page(size_bytes, '\0');
  contents.fill_page(label, page.data());
  return page;
}

std::string compress_page(std::string_view page, std::string_view dictionary = "") {
  std::string output(LZ4_compressBound(page.size()), '\0');
  if (dictionary.empty()) {
    output.resize(LZ4_compress_default(page.data(), output.data(), page.size(), output.size()));
    return output;
  }
  LZ4_stream_t stream;
  LZ4_initStream(&stream, sizeof(stream));
  LZ4_loadDict(&stream, dictionary.data(), dictionary.size());
  output.resize(LZ4_compress_fast_continue(&stream, page.data(), output.data(), page.size(),
                                           output.size(), /*acceleration=*/1));
  return output;
}

// The parameter is the page size.
class DatabasePageTest : public testing::TestWithParam<std::size_t> {
 protected:
  [[nodiscard]] std::string make_version(WriteId write_id, std::uint32_t page_number = 3) const {
    return make_page(contents_, GetParam(), {page_number, write_id});
  }

  PageContents contents_{ContentKind::kDatabase, /*seed=*/7, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(, DatabasePageTest, testing::Values(4096, 8192, 16384, 32768),
                         testing::PrintToStringParamName());

TEST_P(DatabasePageTest, DecodesToItsLabel) {
  for (const std::uint32_t page_number : {0U, 1U, 77'777U, UINT32_MAX}) {
    for (std::uint32_t index = 0; index < 200; ++index) {
      for (const WriteId write_id : {1 + index, UINT32_MAX - index}) {
        ASSERT_EQ(contents_.decode_page(make_version(write_id, page_number)),
                  (PageLabel{page_number, write_id}));
      }
    }
  }
}

TEST_P(DatabasePageTest, ShrinksToBetween25And80PercentAndHalfOnAverage) {
  constexpr std::uint32_t kPageCount = 500;
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    const PageContents contents(ContentKind::kDatabase, seed, GetParam());
    std::vector<double> ratios;
    for (std::uint32_t number = 0; number < kPageCount; ++number) {
      const std::string page = make_page(contents, GetParam(), {number, number + 1});
      ratios.push_back(static_cast<double>(compress_page(page).size()) / page.size());
    }
    EXPECT_NEAR(std::ranges::min(ratios), 0.30, 0.05) << seed;
    EXPECT_NEAR(std::ranges::max(ratios), 0.74, 0.06) << seed;
    EXPECT_NEAR(std::reduce(ratios.begin(), ratios.end()) / kPageCount, 0.5, 0.03) << seed;
  }
}

TEST_P(DatabasePageTest, RewriteChangesAbout200Bytes) {
  constexpr std::uint32_t kPageCount = 300;
  std::size_t changed_bytes = 0;
  std::size_t delta_bytes = 0;
  for (std::uint32_t number = 0; number < kPageCount; ++number) {
    const std::string old_page = make_version(number + 1, number);
    const std::string new_page = make_version(2 * number + 2, number);
    changed_bytes += std::transform_reduce(old_page.begin(), old_page.end(), new_page.begin(), 0,
                                           std::plus(), std::not_equal_to());
    delta_bytes += compress_page(new_page, old_page).size();
  }
  // The 64 sectors of the largest page need 256 bytes to name the write.
  EXPECT_NEAR(static_cast<double>(changed_bytes) / kPageCount, GetParam() == 32768 ? 290 : 200, 20);
  EXPECT_GE(delta_bytes / kPageCount, 136);
  EXPECT_LE(delta_bytes / kPageCount, 562 * std::max<std::size_t>(1, GetParam() / 8192));
}

TEST_P(DatabasePageTest, SectorsOfAnotherVersionOrPageAreDetected) {
  for (WriteId write_id = 1; write_id <= 20; ++write_id) {
    const std::string page = make_version(write_id + 1);
    for (const std::string& other : {make_version(write_id), make_version(write_id + 2),
                                     make_version(write_id, /*page_number=*/4)}) {
      for (std::size_t offset = 0; offset < page.size(); offset += kSectorSizeBytes) {
        const std::string one_sector =
            std::string(page).replace(offset, kSectorSizeBytes, other, offset, kSectorSizeBytes);
        ASSERT_FALSE(contents_.decode_page(one_sector)) << write_id << ' ' << offset;
        if (offset == 0) continue;
        ASSERT_FALSE(contents_.decode_page(page.substr(0, offset) + other.substr(offset)))
            << write_id << ' ' << offset;
      }
    }
  }
}

TEST_P(DatabasePageTest, EveryChangedByteIsDetected) {
  const std::string old_page = make_version(1);
  const std::string new_page = make_version(2);
  std::string page = new_page;
  for (std::size_t offset = 0; offset < page.size(); ++offset) {
    page[offset] ^= 1 << offset % 8;
    ASSERT_FALSE(contents_.decode_page(page)) << offset;
    if (page[offset] = old_page[offset]; page[offset] != new_page[offset]) {
      ASSERT_FALSE(contents_.decode_page(page)) << offset;
    }
    page[offset] = new_page[offset];
  }
}

TEST_P(DatabasePageTest, DeltaOnTheWrongVersionIsDetected) {
  int detected_count = 0;
  for (WriteId write_id = 1; write_id <= 100; ++write_id) {
    const std::string base_page = make_version(write_id + 1);
    const std::string delta = compress_page(make_version(write_id + 2), base_page);
    const auto apply_delta = [&](const std::string& dictionary) {
      std::string page(GetParam(), '\0');
      EXPECT_EQ(LZ4_decompress_safe_usingDict(delta.data(), page.data(), delta.size(), page.size(),
                                              dictionary.data(), dictionary.size()),
                page.size());
      return page;
    };
    ASSERT_TRUE(contents_.decode_page(apply_delta(base_page)));
    // The result is right only if the delta has literals for the whole row of the wrong version.
    const std::string page = apply_delta(make_version(write_id));
    ASSERT_EQ(contents_.decode_page(page).has_value(), page == make_version(write_id + 2));
    detected_count += !contents_.decode_page(page);
  }
  EXPECT_GE(detected_count, 90);
}

TEST_P(DatabasePageTest, PageOfAnotherKindOrSeedIsInvalid) {
  const PageContents random_contents(ContentKind::kRandom, /*seed=*/7, GetParam());
  EXPECT_FALSE(random_contents.decode_page(make_version(1)));
  EXPECT_FALSE(contents_.decode_page(make_page(random_contents, GetParam(), {3, 1})));
  const PageContents other_contents(ContentKind::kDatabase, /*seed=*/8, GetParam());
  EXPECT_FALSE(other_contents.decode_page(make_version(1)));
}

TEST(PageContentsTest, RandomPageDoesNotShrink) {
  const PageContents contents(ContentKind::kRandom, /*seed=*/7, 8192);
  EXPECT_GE(
      compress_page(make_page(contents, 8192, {3, 2}), make_page(contents, 8192, {3, 1})).size(),
      8192);
}

// A saved record holds only the seed and the labels. Other contents need another record magic.
TEST(PageContentsTest, ContentsAreThoseOfSavedRecords) {
  const auto compute_checksum = [](ContentKind kind) {
    const PageContents contents(kind, /*seed=*/7, 8192);
    std::string pages;
    for (std::uint32_t number = 0; number < 500; ++number)
      pages += make_page(contents, 8192, {number, number + 1});
    return compute_crc32c(std::as_bytes(std::span(pages)));
  };
  EXPECT_EQ(compute_checksum(ContentKind::kRandom), 3548065275U);
  EXPECT_EQ(compute_checksum(ContentKind::kDatabase), 85876231U);
}

}  // namespace
}  // namespace pagepool::bench
