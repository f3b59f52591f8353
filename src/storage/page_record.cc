#include "storage/page_record.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/checksum.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxSkipInterval = 64;

// Counts the distinct values in 16 samples of 8 bytes. Random bytes have 101 ± 4, and text, numbers
// and padding far fewer. It cannot see repetitions of random bytes.
bool has_random_bytes(std::span<const std::byte> page) {
  constexpr std::size_t kSampleCount = 16;
  constexpr std::size_t kSampleSizeBytes = 8;
  constexpr int kMinDistinctCount = 90;
  std::array<std::uint8_t, 256> is_present{};
  for (std::size_t index = 0; index < kSampleCount; ++index) {
    // The stride is odd, so that rows of a fixed size are sampled in different columns.
    const std::size_t offset_bytes = 64 + index * (page.size() / kSampleCount - 1);
    for (const std::byte value : page.subspan(offset_bytes, kSampleSizeBytes))
      is_present[std::to_integer<std::size_t>(value)] = 1;
  }
  // At most 128 elements are 1, so the sum fits a byte, which makes it a few vector instructions.
  return std::reduce(is_present.begin(), is_present.end(), std::uint8_t{0},
                     std::plus<std::uint8_t>()) >= kMinDistinctCount;
}

}  // namespace

std::span<const std::byte> decode_record(std::span<const std::byte> record, std::uint32_t checksum,
                                         std::span<std::byte> buffer) {
  if (!is_valid_record_size(record.size(), buffer.size())) return {};
  std::span<const std::byte> page = record;
  if (record.size() != buffer.size()) {
    const int size_bytes = LZ4_decompress_safe(
        reinterpret_cast<const char*>(record.data()), reinterpret_cast<char*>(buffer.data()),
        static_cast<int>(record.size()), static_cast<int>(buffer.size()));
    if (size_bytes != std::ssize(buffer)) return {};
    page = buffer;
  }
  return matches_page_checksum(page, checksum) ? page : std::span<const std::byte>();
}

PageCompressor::PageCompressor(std::uint32_t page_size_bytes)
    : memory_(std::make_unique_for_overwrite<std::byte[]>(sizeof(LZ4_stream_t) + page_size_bytes)) {
}

std::span<const std::byte> PageCompressor::compress_page(std::span<const std::byte> page) {
  const bool looks_random = has_random_bytes(page);
  if (looks_random && remaining_skip_count_ != 0) {
    --remaining_skip_count_;
    return {};
  }
  std::byte* const record = &memory_[sizeof(LZ4_stream_t)];
  const int size_bytes = LZ4_compress_fast_extState(
      memory_.get(), reinterpret_cast<const char*>(page.data()), reinterpret_cast<char*>(record),
      static_cast<int>(page.size()), static_cast<int>(get_max_compressed_size(page.size())),
      /*acceleration=*/1);
  if (looks_random) {
    skip_interval_ = size_bytes != 0 ? 0 : std::clamp(2 * skip_interval_, 1U, kMaxSkipInterval);
    remaining_skip_count_ = skip_interval_;
  }
  return {record, static_cast<std::size_t>(size_bytes)};
}

}  // namespace pagepool
