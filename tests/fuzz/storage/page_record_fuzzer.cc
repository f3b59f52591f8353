// No record makes the decoder access other memory, and each compressed page decodes to itself.

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"
#include "storage/page_record.h"

namespace pagepool {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  constexpr std::uint32_t kPageSizeBytes = 4096;
  const auto input = std::as_bytes(std::span(data, size_bytes));
  std::vector<std::byte> buffer(kPageSizeBytes);
  std::ignore = decode_record(input, /*checksum=*/0, buffer);
  // If the input is an LZ4 block of the right length, its page now has the checksum.
  const std::uint32_t checksum = compute_page_checksum(buffer);
  const std::span<const std::byte> decoded = decode_record(input, checksum, buffer);
  PAGEPOOL_CHECK(decoded.empty() || decoded.size() == kPageSizeBytes, "size={}", decoded.size());

  std::vector<std::byte> page(kPageSizeBytes);
  std::ranges::copy(input.first(std::min(input.size(), page.size())), page.begin());
  PageCompressor compressor(kPageSizeBytes);
  const std::span<const std::byte> record = compressor.compress_page(page);
  PAGEPOOL_CHECK(
      record.empty() ||
          std::ranges::equal(decode_record(record, compute_page_checksum(page), buffer), page),
      "a record of {} bytes does not decode to its page", record.size());
  return 0;
}

}  // namespace pagepool
