#include "platform/page_copy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace pagepool {
namespace {

TEST(PageCopyTest, CopiesExactlyThePageAtEverySizeAndAlignment) {
  constexpr std::size_t kLineSizeBytes = 64;
  std::mt19937 engine(1);
  for (const std::size_t size_bytes : {4096, 8192, 16384, 32768}) {
    std::vector<std::byte> source(size_bytes);
    std::ranges::generate(source, [&] { return static_cast<std::byte>(engine()); });
    for (std::size_t offset = 1; offset <= kLineSizeBytes; ++offset) {
      std::vector<std::byte> destination(size_bytes + 2 * kLineSizeBytes);
      std::vector<std::byte> expected = destination;
      std::ranges::copy(source, &expected[offset]);
      copy_shared_page(&destination[offset], source.data(), size_bytes);
      ASSERT_EQ(destination, expected) << "size_bytes=" << size_bytes << " offset=" << offset;
    }
  }
}

}  // namespace
}  // namespace pagepool
