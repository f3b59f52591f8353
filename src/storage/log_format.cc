#include "storage/log_format.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/check.h"
#include "base/checksum.h"
#include "base/units.h"
#include "platform/aligned_buffer.h"
#include "storage/encoding.h"
#include "storage/packed_header.h"
#include "storage/page_record.h"
#include "storage/parity.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kBatchMagic = 0x424c5050;  // "PPLB"

struct EncodedPrefix {
  [[nodiscard]] bool has_volume_record() const { return page_count == 0 && content_word != 0; }

  std::uint32_t magic;
  std::uint32_t checksum;  // Of the bytes from format_version to the end of the last record.
  std::uint32_t format_version;
  std::uint32_t page_count;
  InstanceId instance_id;
  std::uint64_t epoch;
  Lsn lsn;
  Lsn next_lsn;
  Lsn durable_lsn;
  std::uint32_t previous_checksum;
  std::uint32_t content_word;  // With pages: images_checksum. Without: the volume record count.
};

struct EncodedPage {
  VolumeId volume_id;
  std::uint32_t page_number;
  std::uint32_t checksum;
};

constexpr std::size_t get_encoded_size(std::size_t page_count, bool has_volume_record = false) {
  return sizeof(EncodedPrefix) + page_count * sizeof(EncodedPage) +
         (has_volume_record ? sizeof(VolumeRecord) : 0);
}

std::size_t get_encoded_size(const EncodedPrefix& prefix) {
  return get_encoded_size(prefix.page_count, prefix.has_volume_record());
}

using EncodedHeader =
    std::array<std::byte, round_up(get_encoded_size(kMaxBatchPageCount), kFragmentSizeBytes)>;

static_assert(sizeof(EncodedPrefix) == 72 && sizeof(EncodedPage) == 12 &&
                  sizeof(VolumeRecord) == 148,
              "increment kNewestFormatVersion");

std::uint32_t compute_header_checksum(std::span<const std::byte> encoded,
                                      const EncodedPrefix& prefix) {
  return compute_crc32c(
      encoded.first(get_encoded_size(prefix)).subspan(offsetof(EncodedPrefix, format_version)));
}

bool is_valid_prefix(const EncodedPrefix& prefix) {
  return prefix.magic == kBatchMagic && prefix.format_version >= kFormatVersion &&
         prefix.format_version <= kNewestFormatVersion && prefix.page_count <= kMaxBatchPageCount &&
         (prefix.page_count == 0
              ? prefix.content_word <= 1
              : prefix.format_version == kImagesChecksumFormatVersion || prefix.content_word == 0);
}

// The tag is at the end of each copy's padding, which earlier releases ignore. If the padding is
// too short, it is XORed into the end of each fragment of the second copy instead.
constexpr std::size_t kTagOffsetBytes = kFragmentSizeBytes - sizeof(HeaderTag::value);

bool has_padding_for_tag(std::size_t page_count) {
  return get_encoded_size(page_count) + sizeof(HeaderTag::value) <=
         get_header_block_count(page_count) * kFragmentSizeBytes;
}

std::uint64_t load_tag_word(std::span<const std::byte> fragment) {
  return load_record<std::uint64_t>(fragment.subspan(kTagOffsetBytes));
}

void toggle_tag(std::uint64_t tag_value, std::span<std::byte> fragment) {
  store_record(load_tag_word(fragment) ^ tag_value, fragment.subspan(kTagOffsetBytes));
}

bool has_tag(std::span<const std::byte> blocks, std::size_t page_count, std::uint64_t tag_value) {
  if (has_padding_for_tag(page_count)) {
    return load_tag_word(blocks.last(kBlockSizeBytes)) == tag_value ||
           load_tag_word(blocks.last(kFragmentSizeBytes)) == tag_value;
  }
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockSizeBytes)) {
    if ((load_tag_word(blocks) ^ load_tag_word(blocks.subspan(kFragmentSizeBytes))) == tag_value)
      return true;
  }
  return false;
}

std::optional<DecodedBatch> decode_copy(std::span<const std::byte> blocks,
                                        std::size_t copy_offset_bytes, HeaderTag tag) {
  const auto prefix = load_record<EncodedPrefix>(blocks.subspan(copy_offset_bytes));
  if (!is_valid_prefix(prefix)) return std::nullopt;
  const std::size_t block_count = get_header_block_count(prefix.page_count);
  if (blocks.size() < block_count * kBlockSizeBytes) return std::nullopt;
  const std::uint64_t tag_value = tag.get_value(prefix.lsn);
  // The checksum of a masked copy verifies the tag too.
  const bool is_masked = copy_offset_bytes != 0 && !has_padding_for_tag(prefix.page_count);
  if (tag_value != 0 && !is_masked &&
      !has_tag(blocks.first(block_count * kBlockSizeBytes), prefix.page_count, tag_value)) {
    return std::nullopt;
  }
  EncodedHeader encoded;
  for (std::size_t index = 0; index < block_count; ++index) {
    const std::span<std::byte> fragment = std::span(encoded).subspan(index * kFragmentSizeBytes);
    std::memcpy(fragment.data(), &blocks[index * kBlockSizeBytes + copy_offset_bytes],
                kFragmentSizeBytes);
    if (is_masked) toggle_tag(tag_value, fragment);
  }
  return decode_contiguous_header(encoded);
}

// Returns 0 if the padding is too short.
std::size_t get_parity_size(std::size_t page_count) {
  if (page_count == 0 || !has_padding_for_tag(page_count)) return 0;
  const std::size_t size_bytes =
      std::bit_floor(kTagOffsetBytes - get_encoded_size(page_count) % kFragmentSizeBytes);
  return size_bytes >= kMinParitySizeBytes ? size_bytes : 0;
}

// In the formats 1 to 3, the parity precedes the tag of the header's second copy.
std::span<std::byte> get_stored_parity(const BatchHeader& header, std::span<std::byte> blocks) {
  if (header.is_packed()) return packed_header::get_parity(header, blocks);
  return blocks.first(count_header_blocks(header) * kBlockSizeBytes - sizeof(HeaderTag::value))
      .last(get_parity_size(header.pages.size()));
}

std::uint32_t get_record_size(const BatchHeader& header, std::size_t page_index,
                              std::uint32_t page_size_bytes) {
  return header.is_packed() ? header.pages[page_index].record_size_bytes : page_size_bytes;
}

}  // namespace

std::uint32_t BatchGeometry::count_header_blocks(std::size_t page_count) const {
  if (!is_packed) return get_header_block_count(page_count);
  return divide_rounding_up(
      packed_header::kPrefixSizeBytes + page_count * packed_header::kPageItemSizeBytes,
      kFragmentSizeBytes);
}

void finish_stored_batch(const BatchHeader& header, std::span<const ImageExtent> extents,
                         std::span<std::byte> blocks) {
  const std::size_t header_size_bytes = count_header_blocks(header) * kBlockSizeBytes;
  std::size_t end_bytes = header_size_bytes;
  for (const auto& [offset_bytes, size_bytes] : extents) {
    std::fill_n(blocks.begin() + offset_bytes + size_bytes,
                round_up(size_bytes, kRecordAlignmentBytes) - size_bytes, std::byte{0});
    end_bytes = std::max<std::size_t>(end_bytes, offset_bytes + size_bytes);
  }
  std::ranges::fill(blocks.subspan(end_bytes), std::byte{0});
  if (const std::span<std::byte> parity = get_stored_parity(header, blocks); !parity.empty())
    add_parts_to_parity(blocks.subspan(header_size_bytes), parity);
}

std::vector<std::size_t> find_damaged_images(const BatchHeader& header,
                                             std::uint32_t page_size_bytes,
                                             std::span<const std::byte> blocks) {
  const std::vector<ImageExtent> extents = locate_stored_images(header, page_size_bytes);
  std::vector<std::byte> page(page_size_bytes);
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < extents.size(); ++index) {
    const auto record = blocks.subspan(extents[index].offset_bytes, extents[index].size_bytes);
    if (!record.empty() && decode_record(record, header.pages[index].checksum, page).empty())
      indexes.push_back(index);
  }
  return indexes;
}

std::optional<std::size_t> repair_images(const BatchHeader& header, std::uint32_t page_size_bytes,
                                         std::span<std::byte> blocks) {
  blocks = blocks.first(get_stored_batch_size(header, page_size_bytes));
  const std::span<const std::byte> parity = get_stored_parity(header, blocks);
  const std::vector<std::size_t> indexes = find_damaged_images(header, page_size_bytes, blocks);
  if (parity.empty() || indexes.empty()) return std::nullopt;
  std::vector<std::byte> difference(parity.begin(), parity.end());
  add_parts_to_parity(blocks.subspan(count_header_blocks(header) * kBlockSizeBytes), difference);
  // The wrong part overlaps every damaged record. It can overlap intact ones too.
  const ImageExtent extent = locate_stored_images(header, page_size_bytes)[indexes.front()];
  const auto record = blocks.subspan(extent.offset_bytes, extent.size_bytes);
  std::vector<std::byte> page(page_size_bytes);
  for (std::size_t offset = round_down(extent.offset_bytes, parity.size());
       offset < extent.offset_bytes + extent.size_bytes; offset += parity.size()) {
    xor_bytes(difference.data(), blocks.subspan(offset, parity.size()));
    if (!decode_record(record, header.pages[indexes.front()].checksum, page).empty() &&
        find_damaged_images(header, page_size_bytes, blocks).empty()) {
      return round_down(offset, kBlockSizeBytes);
    }
    xor_bytes(difference.data(), blocks.subspan(offset, parity.size()));
  }
  return std::nullopt;
}

std::uint32_t compute_images_checksum(std::span<const std::byte> images) {
  return crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(images.data()), images.size());
}

std::uint32_t get_header_block_count(std::size_t page_count) {
  return divide_rounding_up(get_encoded_size(page_count), kFragmentSizeBytes);
}

std::uint64_t get_batch_block_count(std::size_t page_count, std::uint32_t page_size_bytes) {
  return get_header_block_count(page_count) + page_count * (page_size_bytes / kBlockSizeBytes);
}

std::uint32_t count_header_blocks(const BatchHeader& header) {
  return divide_rounding_up(get_contiguous_header_size(header), kFragmentSizeBytes);
}

Lsn get_image_lsn(const BatchHeader& header, std::size_t page_index,
                  std::uint32_t page_size_bytes) {
  return header.lsn + count_header_blocks(header) +
         page_index * (page_size_bytes / kBlockSizeBytes);
}

bool has_valid_sizes(const BatchHeader& header, BatchGeometry geometry) {
  const std::uint64_t block_count = header.next_lsn - header.lsn;
  const std::uint64_t min_block_count =
      get_image_lsn(header, header.pages.size(), geometry.page_size_bytes) - header.lsn;
  if (header.is_packed() != geometry.is_packed || block_count < min_block_count) return false;
  if (!header.is_packed() || header.is_filler()) return true;
  return block_count == min_block_count &&
         std::ranges::all_of(header.pages, [&](const LogPageRecord& page) {
           return page.record_size_bytes == 0 ||
                  is_valid_record_size(page.record_size_bytes, geometry.page_size_bytes);
         });
}

std::size_t get_stored_batch_size(const BatchHeader& header, std::uint32_t page_size_bytes) {
  std::size_t size_bytes = count_header_blocks(header) * kBlockSizeBytes;
  for (std::size_t index = 0; index < header.pages.size(); ++index)
    size_bytes += round_up(get_record_size(header, index, page_size_bytes), kRecordAlignmentBytes);
  return round_up(size_bytes, kBlockSizeBytes);
}

std::vector<ImageExtent> locate_batch_images(const BatchHeader& header,
                                             std::size_t header_size_bytes,
                                             std::uint32_t page_size_bytes) {
  std::vector<ImageExtent> extents(header.pages.size());
  auto offset_bytes = static_cast<std::uint32_t>(header_size_bytes);
  for (std::size_t index = 0; index < extents.size(); ++index) {
    extents[index] = {offset_bytes, get_record_size(header, index, page_size_bytes)};
    offset_bytes += extents[index].size_bytes;
  }
  return extents;
}

std::vector<ImageExtent> locate_stored_images(const BatchHeader& header,
                                              std::uint32_t page_size_bytes) {
  std::vector<ImageExtent> extents(header.pages.size());
  std::uint32_t offset_bytes = count_header_blocks(header) * kBlockSizeBytes;
  for (const bool is_plain : {true, false}) {
    for (std::size_t index = 0; index < extents.size(); ++index) {
      const std::uint32_t size_bytes = get_record_size(header, index, page_size_bytes);
      if ((size_bytes == page_size_bytes) != is_plain) continue;
      extents[index] = {offset_bytes, size_bytes};
      offset_bytes += round_up(size_bytes, kRecordAlignmentBytes);
    }
  }
  return extents;
}

std::vector<LoggedPage> list_logged_pages(const BatchHeader& header,
                                          std::uint32_t page_size_bytes) {
  const std::vector<ImageExtent> extents = locate_stored_images(header, page_size_bytes);
  std::vector<LoggedPage> pages;
  pages.reserve(extents.size());
  for (std::size_t index = 0; index < extents.size(); ++index) {
    if (!header.has_record(index)) continue;
    pages.push_back(
        {header.pages[index].key,
         {get_image_lsn(header, index, page_size_bytes), header.pages[index].checksum},
         {header.lsn * kBlockSizeBytes + extents[index].offset_bytes, extents[index].size_bytes}});
  }
  return pages;
}

std::size_t get_contiguous_header_size(const BatchHeader& header) {
  if (header.is_packed()) return packed_header::get_size(header);
  return get_encoded_size(header.pages.size(), header.volume_record.has_value());
}

std::uint32_t encode_contiguous_header(const BatchHeader& header, std::span<std::byte> encoded) {
  if (header.is_packed()) return packed_header::encode_copy(header, encoded);
  const auto page_count = static_cast<std::uint32_t>(header.pages.size());
  EncodedPrefix prefix{.magic = kBatchMagic,
                       .format_version = header.format_version,
                       .page_count = page_count,
                       .instance_id = header.instance_id,
                       .epoch = header.epoch,
                       .lsn = header.lsn,
                       .next_lsn = header.next_lsn,
                       .durable_lsn = header.durable_lsn,
                       .previous_checksum = header.previous_checksum,
                       .content_word = header.volume_record ? 1U : 0U};
  if (header.has_images_checksum()) prefix.content_word = header.images_checksum;
  store_record(prefix, encoded);
  if (header.volume_record) store_record(*header.volume_record, encoded.subspan(sizeof(prefix)));
  for (std::size_t index = 0; index < page_count; ++index) {
    const LogPageRecord& page = header.pages[index];
    store_record(EncodedPage{page.key.volume_id, page.key.page_number, page.checksum},
                 std::span(encoded).subspan(get_encoded_size(index)));
  }
  prefix.checksum = compute_header_checksum(encoded, prefix);
  store_record(prefix, encoded);
  return prefix.checksum;
}

std::optional<DecodedBatch> decode_contiguous_header(std::span<const std::byte> encoded) {
  if (auto batch = packed_header::decode_copy(encoded)) return batch;
  if (encoded.size() < sizeof(EncodedPrefix)) return std::nullopt;
  const auto prefix = load_record<EncodedPrefix>(encoded);
  if (!is_valid_prefix(prefix) || encoded.size() < get_encoded_size(prefix)) {
    return std::nullopt;
  }
  if (compute_header_checksum(encoded, prefix) != prefix.checksum) return std::nullopt;

  DecodedBatch batch{{prefix.instance_id, prefix.epoch, prefix.lsn, prefix.next_lsn,
                      prefix.durable_lsn, prefix.previous_checksum},
                     prefix.checksum};
  batch.header.format_version = prefix.format_version;
  if (prefix.has_volume_record()) {
    batch.header.volume_record = load_record<VolumeRecord>(encoded.subspan(sizeof(prefix)));
    if (!is_valid_volume_record(*batch.header.volume_record)) return std::nullopt;
  }
  batch.header.pages.reserve(prefix.page_count);
  for (std::size_t index = 0; index < prefix.page_count; ++index) {
    const auto page = load_record<EncodedPage>(std::span(encoded).subspan(get_encoded_size(index)));
    batch.header.pages.push_back({{page.volume_id, page.page_number}, page.checksum});
  }
  if (batch.header.has_images_checksum()) batch.header.images_checksum = prefix.content_word;
  return batch;
}

std::uint32_t encode_batch_header(const BatchHeader& header, std::span<std::byte> blocks,
                                  HeaderTag tag) {
  if (header.is_packed())
    return packed_header::encode_blocks(header, blocks, tag.get_value(header.lsn));
  const auto page_count = static_cast<std::uint32_t>(header.pages.size());
  const std::size_t block_count = get_header_block_count(page_count);
  PAGEPOOL_CHECK(page_count <= kMaxBatchPageCount && blocks.size() >= block_count * kBlockSizeBytes,
                 "page_count={} buffer_size_bytes={}", page_count, blocks.size());
  EncodedHeader encoded;
  std::memset(encoded.data(), 0, block_count * kFragmentSizeBytes);
  const std::uint32_t checksum = encode_contiguous_header(header, encoded);
  for (std::size_t index = 0; index < 2 * block_count; ++index) {
    std::memcpy(&blocks[index * kFragmentSizeBytes], &encoded[index / 2 * kFragmentSizeBytes],
                kFragmentSizeBytes);
    if (has_padding_for_tag(page_count) ? index / 2 == block_count - 1 : index % 2 == 1)
      toggle_tag(tag.get_value(header.lsn), blocks.subspan(index * kFragmentSizeBytes));
  }
  return checksum;
}

std::optional<DecodedBatch> decode_batch_header(std::span<const std::byte> blocks, HeaderTag tag) {
  if (blocks.size() < kBlockSizeBytes) return std::nullopt;
  if (auto batch = packed_header::decode_blocks(blocks, tag)) return batch;
  if (auto batch = decode_copy(blocks, 0, tag)) return batch;
  return decode_copy(blocks, kFragmentSizeBytes, tag);
}

}  // namespace pagepool
