// A header with a correct checksum and any other bytes is refused, or locates records within its
// LSNs that do not overlap.

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"
#include "storage/log_format.h"
#include "storage/packed_header.h"

namespace pagepool {
namespace {

constexpr BatchGeometry kGeometry{.page_size_bytes = 8192, .is_packed = true};

// The input is the kind, the item count, the LSN count and then the items.
std::vector<std::byte> make_header_block(std::span<const std::byte> input) {
  std::vector<std::byte> block(kBlockSizeBytes);
  const std::span bytes(block);
  const auto kind = std::to_integer<std::uint32_t>(input[0]);
  const auto item_count = std::to_integer<std::uint32_t>(input[1]);
  encode_batch_header({.lsn = kFirstLsn,
                       .next_lsn = kFirstLsn + std::to_integer<Lsn>(input[2]),
                       .format_version = kPackedFormatVersion},
                      bytes);
  store_record(kind, bytes.subspan(20));
  store_record(item_count, bytes.subspan(24));
  const std::span items = bytes.first(kFragmentSizeBytes).subspan(packed_header::kPrefixSizeBytes);
  std::ranges::copy(input.subspan(3, std::min(items.size(), input.size() - 3)), items.begin());
  constexpr std::array<std::size_t, 4> kItemSizes = {0, 16, 152, kGroupRecordSizeBytes};
  const std::size_t size_bytes =
      packed_header::kPrefixSizeBytes + std::min(items.size(), item_count * kItemSizes[kind % 4]);
  store_record(compute_crc32c(bytes.first(size_bytes).subspan(16)), bytes.subspan(4));
  std::ranges::fill(bytes.subspan(kFragmentSizeBytes), std::byte{0});
  return block;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  const auto input = std::as_bytes(std::span(data, size_bytes));
  std::ignore = decode_contiguous_header(input);
  if (input.size() < 3) return 0;
  std::vector<std::byte> blocks = make_header_block(input);
  const std::optional<DecodedBatch> batch = decode_batch_header(blocks);
  if (!batch || !has_valid_sizes(batch->header, kGeometry)) return 0;

  const BatchHeader& header = batch->header;
  blocks.resize(get_stored_batch_size(header, kGeometry.page_size_bytes));
  PAGEPOOL_CHECK(blocks.size() <= (header.next_lsn - header.lsn) * kBlockSizeBytes,
                 "size_bytes={} next_lsn={}", blocks.size(), header.next_lsn);
  std::vector<ImageExtent> extents = locate_stored_images(header, kGeometry.page_size_bytes);
  std::erase_if(extents, [](ImageExtent extent) { return extent.size_bytes == 0; });
  std::ranges::sort(extents, {}, &ImageExtent::offset_bytes);
  for (std::size_t end_bytes = kBlockSizeBytes; const ImageExtent extent : extents) {
    PAGEPOOL_CHECK(extent.offset_bytes >= end_bytes, "offset_bytes={}", extent.offset_bytes);
    end_bytes = extent.offset_bytes + extent.size_bytes;
    PAGEPOOL_CHECK(end_bytes <= blocks.size(), "end_bytes={}", end_bytes);
  }
  if (extents.size() <= 2) std::ignore = repair_images(header, kGeometry.page_size_bytes, blocks);
  encode_batch_header(header, blocks);
  const std::optional<DecodedBatch> copy = decode_batch_header(blocks);
  PAGEPOOL_CHECK(copy && copy->header == header, "the header changes when it is encoded again");
  return 0;
}

}  // namespace pagepool
