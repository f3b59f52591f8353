#include "bench/row_template.h"

#include <algorithm>

namespace pagepool::bench {
namespace {

// LZ4 misses some matches, so its output exceeds these estimates by 4 to 10% of the page.
// journal/decisions/database-pages.md compares the results with real pages.
constexpr double kMinSizeRatio = 0.17;
constexpr double kMaxSizeRatio = 0.70;
constexpr double kMatchCostBytes = 3.5;  // LZ4's token, offset and, for some, a length byte.
constexpr std::size_t kMaxRowDistance = 3;

}  // namespace

void repeat_columns(std::span<std::byte> page, double quantile, std::mt19937_64& engine) {
  const double size_ratio = kMinSizeRatio + quantile * (kMaxSizeRatio - kMinSizeRatio);
  const std::size_t row_bytes = 64 + engine() % 8 * 8;
  // The mean length of a match together with the literals that follow it.
  const auto sequence_bytes = static_cast<double>(34 + engine() % 14);
  const auto mean_match_bytes =
      static_cast<std::size_t>((1 - size_ratio) * sequence_bytes + kMatchCostBytes);
  // An estimate for the bytes from the second row up to `offset`.
  double compressed_bytes = 0;
  for (std::size_t offset = row_bytes; offset < page.size();) {
    const std::size_t distance =
        row_bytes * (1 + engine() % std::min(kMaxRowDistance, offset / row_bytes));
    const std::size_t match_bytes = mean_match_bytes / 2 + engine() % (mean_match_bytes + 1);
    const std::size_t end_offset = std::min(offset + match_bytes, page.size());
    for (; offset < end_offset; ++offset) page[offset] = page[offset - distance];
    compressed_bytes += kMatchCostBytes;
    // Without a literal between them, two matches could merge into a cheaper one.
    do {
      ++offset;
      ++compressed_bytes;
    } while (compressed_bytes < size_ratio * static_cast<double>(offset - row_bytes));
  }
}

}  // namespace pagepool::bench
