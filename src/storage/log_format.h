#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/logged_page.h"
#include "base/test_features.h"
#include "storage/batch_header.h"

// The layout of a batch, in the formats 1 to 3 and packed.
namespace pagepool {

// Recovery searches this many largest batches past the last header, to detect a gap in the log.
inline constexpr std::uint64_t kLookaheadBatchCount = 4;

// The position of one page's record within the bytes of its batch. Its size is 0 if there is none.
struct ImageExtent {
  bool operator==(const ImageExtent&) const = default;

  std::uint32_t offset_bytes;
  std::uint32_t size_bytes;
};

// How many LSNs the batches of one instance take.
struct BatchGeometry {
  // `instance` is an InstanceRecord or an InstanceConfig.
  template <typename Instance>
  [[nodiscard]] static BatchGeometry create(const Instance& instance) {
    return {instance.page_size_bytes, instance.has_feature(TestFeature::kPackedLog)};
  }

  [[nodiscard]] std::uint32_t get_format_version() const {
    return is_packed ? kPackedFormatVersion : kNewestFormatVersion;
  }
  [[nodiscard]] std::uint32_t count_header_blocks(std::size_t page_count) const;
  // Includes the header.
  [[nodiscard]] std::uint64_t count_blocks(std::size_t page_count) const {
    return count_header_blocks(page_count) + page_count * (page_size_bytes / kBlockSizeBytes);
  }
  // Only a single larger write exceeds this. Up to here a header has one block, and a parity.
  [[nodiscard]] std::uint32_t get_max_grouped_page_count() const { return is_packed ? 104 : 128; }
  [[nodiscard]] std::uint64_t count_lookahead_blocks() const {
    return kLookaheadBatchCount * count_blocks(kMaxBatchPageCount);
  }

  std::uint32_t page_size_bytes = 0;
  bool is_packed = false;
};

// Returns the CRC-32 (gzip) of all images of a batch of version 2, whose page checksums cannot
// distinguish pages that end in their own CRC32C.
[[nodiscard]] std::uint32_t compute_images_checksum(std::span<const std::byte> images);

// These two are for a batch that is not packed. The second includes the header.
[[nodiscard]] std::uint32_t get_header_block_count(std::size_t page_count);
[[nodiscard]] std::uint64_t get_batch_block_count(std::size_t page_count,
                                                  std::uint32_t page_size_bytes);

// Returns how many blocks a filler may skip, besides a remainder that is too short for a batch. If
// its header is damaged, recovery then still finds the next one.
[[nodiscard]] inline std::uint64_t get_max_skipped_block_count(std::uint32_t page_size_bytes) {
  return (kLookaheadBatchCount - 1) * get_batch_block_count(kMaxBatchPageCount, page_size_bytes) -
         1;
}

[[nodiscard]] std::uint32_t count_header_blocks(const BatchHeader& header);

// Returns the version of header.pages[page_index]. That of the index after the last one is the
// lowest valid next_lsn.
[[nodiscard]] Lsn get_image_lsn(const BatchHeader& header, std::size_t page_index,
                                std::uint32_t page_size_bytes);

// Whether `header` has the format of `geometry`, and its record sizes and its LSN range agree with
// it. The functions that locate records require that.
[[nodiscard]] bool has_valid_sizes(const BatchHeader& header, BatchGeometry geometry);

// Returns how many bytes the log stores for the batch, from the position of header.lsn on. They are
// whole blocks.
[[nodiscard]] std::size_t get_stored_batch_size(const BatchHeader& header,
                                                std::uint32_t page_size_bytes);

// Returns the extents of records that follow `header_size_bytes` of header, in the header's order
// and without padding, as in a message.
[[nodiscard]] std::vector<ImageExtent> locate_batch_images(const BatchHeader& header,
                                                           std::size_t header_size_bytes,
                                                           std::uint32_t page_size_bytes);

// Returns their extents within the bytes that the log stores.
[[nodiscard]] std::vector<ImageExtent> locate_stored_images(const BatchHeader& header,
                                                            std::uint32_t page_size_bytes);

// Returns the pages of the batch that have a record, in the header's order.
[[nodiscard]] std::vector<LoggedPage> list_logged_pages(const BatchHeader& header,
                                                        std::uint32_t page_size_bytes);

// A contiguous header is one copy of the header's bytes, without padding.
[[nodiscard]] std::size_t get_contiguous_header_size(const BatchHeader& header);

// Fills the first get_contiguous_header_size() bytes of `encoded` and returns the checksum.
std::uint32_t encode_contiguous_header(const BatchHeader& header, std::span<std::byte> encoded);

// Returns nothing unless `encoded` starts with a complete and intact contiguous header.
[[nodiscard]] std::optional<DecodedBatch> decode_contiguous_header(
    std::span<const std::byte> encoded);

// Fills the first count_header_blocks() blocks of `blocks` and returns the header's checksum.
std::uint32_t encode_batch_header(const BatchHeader& header, std::span<std::byte> blocks,
                                  HeaderTag tag = {});

// Returns nothing unless `blocks` starts with a complete header that has `tag` and one intact copy.
[[nodiscard]] std::optional<DecodedBatch> decode_batch_header(std::span<const std::byte> blocks,
                                                              HeaderTag tag = {});

// `blocks` are the stored bytes of a batch, with its header and with its records at `extents`.
// Zeroes the padding of the records, and stores their parity in the padding of the header.
void finish_stored_batch(const BatchHeader& header, std::span<const ImageExtent> extents,
                         std::span<std::byte> blocks);

// Returns the indexes of the pages whose records in the stored `blocks` are invalid.
[[nodiscard]] std::vector<std::size_t> find_damaged_images(const BatchHeader& header,
                                                           std::uint32_t page_size_bytes,
                                                           std::span<const std::byte> blocks);

// Restores the damaged records in the stored `blocks` if one part of the parity's size is wrong,
// and returns the offset of the block that it has changed.
[[nodiscard]] std::optional<std::size_t> repair_images(const BatchHeader& header,
                                                       std::uint32_t page_size_bytes,
                                                       std::span<std::byte> blocks);

}  // namespace pagepool
