#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

// A record is the stored form of one page: its plain bytes if it has the page's size, and otherwise
// one LZ4 block. See spec/store-format.md.
namespace pagepool {

// A compressed record starts at a multiple of this, and a plain one at a block boundary.
inline constexpr std::uint32_t kRecordAlignmentBytes = 8;

[[nodiscard]] constexpr std::uint32_t get_max_compressed_size(std::uint32_t page_size_bytes) {
  return page_size_bytes / 8 * 7;
}

[[nodiscard]] constexpr bool is_valid_record_size(std::uint32_t size_bytes,
                                                  std::uint32_t page_size_bytes) {
  return size_bytes == page_size_bytes ||
         (size_bytes != 0 && size_bytes <= get_max_compressed_size(page_size_bytes));
}

// Returns the page that `record` contains, or no bytes unless that page has `checksum`. The result
// is `record` itself if it is plain, and otherwise `buffer`, which has the size of a page and does
// not overlap `record`. Any bytes are safe input.
[[nodiscard]] std::span<const std::byte> decode_record(std::span<const std::byte> record,
                                                       std::uint32_t checksum,
                                                       std::span<std::byte> buffer);

// Compresses the pages of one writer.
class PageCompressor {
 public:
  explicit PageCompressor(std::uint32_t page_size_bytes);

  // Returns the compressed record, which is valid until the next call, or no bytes if the page is
  // to be stored plain. Of a series of pages that look random, it tries only a few.
  [[nodiscard]] std::span<const std::byte> compress_page(std::span<const std::byte> page);

 private:
  std::unique_ptr<std::byte[]> memory_;  // The state of LZ4, and then the record.
  std::uint32_t skip_interval_ = 0;      // Doubles with each random page that does not compress.
  std::uint32_t remaining_skip_count_ = 0;
};

}  // namespace pagepool
