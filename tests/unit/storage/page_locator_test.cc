#include "storage/page_locator.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/checksum.h"
#include "base/units.h"
#include "platform/aligned_buffer.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kLocatorPageSizeBytes = 8192;

class FakePageLocator final : public PageLocator {
 public:
  FakePageLocator() : PageLocator(kLocatorPageSizeBytes, /*log_block_count=*/64) {}

  Lsn tail_lsn = 0;
  std::optional<std::uint64_t> run_offset_bytes;

 private:
  [[nodiscard]] Lsn get_tail_lsn() const override { return tail_lsn; }
  [[nodiscard]] LogExtent get_log_extent(Lsn lsn) const override {
    return {lsn * kBlockSizeBytes, kLocatorPageSizeBytes};
  }
  [[nodiscard]] std::optional<std::uint64_t> find_run_image(PageKey /*key*/,
                                                            Lsn /*lsn*/) const override {
    return run_offset_bytes;
  }
};

TEST(PageLocatorTest, ImageMovesFromTheLogThroughARunToItsVolumeFile) {
  constexpr PageKey kKey{1, 1 << 20};
  constexpr Lsn kLsn = 70;
  FakePageLocator locator;
  locator.tail_lsn = kLsn;
  const ImageLocation logged = locator.locate_image(kKey, kLsn);
  EXPECT_EQ(logged, (ImageLocation{ImageSource::kLog, 6 * kBlockSizeBytes, kLocatorPageSizeBytes}));
  locator.run_offset_bytes = 6 * kBlockSizeBytes;
  EXPECT_FALSE(locator.has_image_moved(kKey, kLsn, logged));

  locator.tail_lsn = kLsn + 1;
  const ImageLocation in_run = locator.locate_image(kKey, kLsn);
  EXPECT_EQ(in_run.source, ImageSource::kSpare);
  EXPECT_TRUE(locator.has_image_moved(kKey, kLsn, logged));
  EXPECT_FALSE(locator.has_image_moved(kKey, kLsn, in_run));

  locator.run_offset_bytes.reset();
  EXPECT_TRUE(locator.has_image_moved(kKey, kLsn, in_run));
  EXPECT_EQ(locator.locate_image(kKey, kLsn),
            (ImageLocation{ImageSource::kVolume, 8 * kGiB, kLocatorPageSizeBytes}));
}

TEST(PageLocatorTest, OnlyAnIntactImageOfAnUndamagedVersionIsDecoded) {
  std::vector<std::byte> page(kLocatorPageSizeBytes, std::byte{7});
  const ImageLocation location{.size_bytes = kLocatorPageSizeBytes};
  const PageVersion version{70, compute_page_checksum(page)};
  EXPECT_TRUE(decode_image(location, version, page));
  EXPECT_FALSE(decode_image(location, {kDamagedLsn, version.checksum}, page));
  EXPECT_FALSE(decode_image({.size_bytes = kLocatorPageSizeBytes / 2}, version, page));
  page.back() ^= std::byte{1};
  EXPECT_FALSE(decode_image(location, version, page));
}

}  // namespace
}  // namespace pagepool
