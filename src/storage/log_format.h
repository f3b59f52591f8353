#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/page_key.h"
#include "base/volume_record.h"
#include "storage/data_paths.h"
#include "storage/encoding.h"

namespace pagepool {

inline constexpr std::uint32_t kMaxBatchPageCount = 1024;
// Recovery searches this many largest batches past the last header, to detect a gap in the log.
inline constexpr std::uint64_t kLookaheadBatchCount = 4;
inline constexpr std::uint32_t kImagesChecksumFormatVersion = 2;

struct LogPageRecord {
  bool operator==(const LogPageRecord&) const = default;

  PageKey key;
  std::uint32_t checksum;  // Of the page image.
};

// A batch is its header blocks followed by one image per element of `pages`. It never wraps around
// the ring: a batch without pages, whose next_lsn is the end of the ring, fills the remainder. Such
// a batch can also skip blocks elsewhere.
struct BatchHeader {
  bool operator==(const BatchHeader&) const = default;
  [[nodiscard]] bool has_images_checksum() const {
    return format_version == kImagesChecksumFormatVersion && !pages.empty();
  }

  InstanceId instance_id{};
  std::uint64_t epoch = 0;
  Lsn lsn = 0;
  Lsn next_lsn = 0;
  Lsn durable_lsn = 0;  // The log was durable below this LSN when the batch was formed.
  std::uint32_t previous_checksum = 0;
  std::vector<LogPageRecord> pages;
  std::optional<VolumeRecord> volume_record;  // Only in a batch without pages.
  // The release that wrote version 1 did not log volume operations.
  std::uint32_t format_version = kNewestFormatVersion;
  std::uint32_t images_checksum = 0;  // Only if has_images_checksum().
};

// A random value that each header of one log has from `first_lsn` on. No client can read it, so no
// page image passes for such a header.
struct HeaderTag {
  [[nodiscard]] std::uint64_t get_value(Lsn lsn) const { return lsn >= first_lsn ? value : 0; }

  std::uint64_t value = 0;  // 0 for no tag.
  Lsn first_lsn = 0;
};

// The position of one page's image within the bytes of its batch.
struct ImageExtent {
  bool operator==(const ImageExtent&) const = default;

  std::uint32_t offset_bytes;
  std::uint32_t size_bytes;
};

struct DecodedBatch {
  BatchHeader header;
  std::uint32_t checksum = 0;
};

// Returns the CRC-32 (gzip) of all images of a batch of version 2, whose page checksums cannot
// distinguish pages that end in their own CRC32C.
[[nodiscard]] std::uint32_t compute_images_checksum(std::span<const std::byte> images);

[[nodiscard]] bool is_valid_volume_record(const VolumeRecord& record);

[[nodiscard]] std::uint32_t get_header_block_count(std::size_t page_count);

// Returns the LSNs that a batch of `page_count` pages takes, its header included.
[[nodiscard]] std::uint64_t get_batch_block_count(std::size_t page_count,
                                                  std::uint32_t page_size_bytes);

[[nodiscard]] inline std::uint64_t get_lookahead_block_count(std::uint32_t page_size_bytes) {
  return kLookaheadBatchCount * get_batch_block_count(kMaxBatchPageCount, page_size_bytes);
}

// Returns how many blocks a batch without pages may skip, besides a remainder that is too short for
// a batch. If its header is damaged, recovery then still finds the next one.
[[nodiscard]] inline std::uint64_t get_max_skipped_block_count(std::uint32_t page_size_bytes) {
  return (kLookaheadBatchCount - 1) * get_batch_block_count(kMaxBatchPageCount, page_size_bytes) -
         1;
}

// Returns the LSN of the image of header.pages[page_index].
[[nodiscard]] Lsn get_image_lsn(const BatchHeader& header, std::size_t page_index,
                                std::uint32_t page_size_bytes);

// Returns how many bytes the log stores for the batch, from the position of header.lsn on. They are
// whole blocks.
[[nodiscard]] std::size_t get_stored_batch_size(const BatchHeader& header,
                                                std::uint32_t page_size_bytes);

// Returns the extents of the batch's images, which follow `header_size_bytes` of header.
[[nodiscard]] std::vector<ImageExtent> locate_batch_images(const BatchHeader& header,
                                                           std::size_t header_size_bytes,
                                                           std::uint32_t page_size_bytes);

// The same within the bytes that the log stores.
[[nodiscard]] std::vector<ImageExtent> locate_stored_images(const BatchHeader& header,
                                                            std::uint32_t page_size_bytes);

// A packed header is one contiguous copy of the header's bytes, without padding.
[[nodiscard]] std::size_t get_packed_header_size(const BatchHeader& header);

// Fills the first get_packed_header_size() bytes of `encoded` and returns the header's checksum.
std::uint32_t encode_packed_header(const BatchHeader& header, std::span<std::byte> encoded);

// Returns nothing unless `encoded` starts with a complete and intact packed header.
[[nodiscard]] std::optional<DecodedBatch> decode_packed_header(std::span<const std::byte> encoded);

// Fills the first get_header_block_count() blocks of `blocks` and returns the header's checksum.
std::uint32_t encode_batch_header(const BatchHeader& header, std::span<std::byte> blocks,
                                  HeaderTag tag = {});

// `blocks` are a whole encoded batch of `page_count` pages. Stores the XOR of all equal parts of
// its images in the padding of its header.
void encode_image_parity(std::size_t page_count, std::span<std::byte> blocks);

// Restores the only damaged image in `blocks` if one part of it is wrong, and returns its index.
[[nodiscard]] std::optional<std::size_t> repair_image(const BatchHeader& header,
                                                      std::span<std::byte> blocks);

// Returns nothing unless `blocks` starts with a complete header that has `tag` and one intact copy.
[[nodiscard]] std::optional<DecodedBatch> decode_batch_header(std::span<const std::byte> blocks,
                                                              HeaderTag tag = {});

}  // namespace pagepool
