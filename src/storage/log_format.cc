#include "storage/log_format.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "base/units.h"
#include "platform/aligned_buffer.h"
#include "storage/encoding.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kBatchMagic = 0x424c5050;  // "PPLB"
// The encoded header is split into fragments. Block i holds fragment i in each of its halves, so
// the position of the second copy does not depend on any field of the first.
constexpr std::size_t kFragmentSizeBytes = kBlockSizeBytes / 2;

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
  return decode_packed_header(encoded);
}

// A repair tries each part, so smaller parts would make a wrong match of the checksum too likely.
constexpr std::size_t kMinParitySizeBytes = 256;

// Returns 0 if the padding is too short.
std::size_t get_parity_size(std::size_t page_count) {
  if (page_count == 0 || !has_padding_for_tag(page_count)) return 0;
  const std::size_t size_bytes =
      std::bit_floor(kTagOffsetBytes - get_encoded_size(page_count) % kFragmentSizeBytes);
  return size_bytes >= kMinParitySizeBytes ? size_bytes : 0;
}

// The size of `destination` is a multiple of kMinParitySizeBytes.
void xor_bytes(const std::byte* source, std::span<std::byte> destination) {
  using Vector [[gnu::vector_size(16)]] = std::uint64_t;
  for (std::size_t offset = 0; offset < destination.size(); offset += sizeof(Vector)) {
    Vector left;
    Vector right;
    std::memcpy(&left, &destination[offset], sizeof(left));
    std::memcpy(&right, source + offset, sizeof(right));
    left ^= right;
    std::memcpy(&destination[offset], &left, sizeof(left));
  }
}

void add_parts_to_parity(std::span<const std::byte> images, std::span<std::byte> parity) {
  for (std::size_t offset = 0; offset < images.size(); offset += parity.size())
    xor_bytes(&images[offset], parity);
}

// The parity precedes the tag of the header's second copy.
std::span<std::byte> get_stored_parity(std::size_t page_count, std::span<std::byte> blocks) {
  return blocks
      .first(get_header_block_count(page_count) * kBlockSizeBytes - sizeof(HeaderTag::value))
      .last(get_parity_size(page_count));
}

}  // namespace

void encode_image_parity(std::size_t page_count, std::span<std::byte> blocks) {
  const std::span<std::byte> parity = get_stored_parity(page_count, blocks);
  if (!parity.empty())
    add_parts_to_parity(blocks.subspan(get_header_block_count(page_count) * kBlockSizeBytes),
                        parity);
}

std::optional<std::size_t> repair_image(const BatchHeader& header, std::span<std::byte> blocks) {
  const std::size_t page_count = header.pages.size();
  const std::span<const std::byte> parity = get_stored_parity(page_count, blocks);
  if (parity.empty()) return std::nullopt;
  const auto images = blocks.subspan(get_header_block_count(page_count) * kBlockSizeBytes);
  const std::size_t page_size_bytes = images.size() / page_count;
  const auto get_image = [&](std::size_t index) {
    return images.subspan(index * page_size_bytes, page_size_bytes);
  };
  const auto is_intact = [&](std::size_t index) {
    return compute_page_checksum(get_image(index)) == header.pages[index].checksum;
  };
  std::optional<std::size_t> damaged_index;
  for (std::size_t index = 0; index < page_count; ++index) {
    if (!is_intact(index) && std::exchange(damaged_index, index)) return std::nullopt;
  }
  if (!damaged_index) return std::nullopt;
  std::vector<std::byte> difference(parity.begin(), parity.end());
  add_parts_to_parity(images, difference);
  for (auto rest = get_image(*damaged_index); !rest.empty(); rest = rest.subspan(parity.size())) {
    xor_bytes(difference.data(), rest.first(parity.size()));
    if (is_intact(*damaged_index)) return damaged_index;
    xor_bytes(difference.data(), rest.first(parity.size()));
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

Lsn get_image_lsn(const BatchHeader& header, std::size_t page_index,
                  std::uint32_t page_size_bytes) {
  return header.lsn + get_header_block_count(header.pages.size()) +
         page_index * (page_size_bytes / kBlockSizeBytes);
}

std::size_t get_stored_batch_size(const BatchHeader& header, std::uint32_t page_size_bytes) {
  return get_batch_block_count(header.pages.size(), page_size_bytes) * kBlockSizeBytes;
}

std::vector<ImageExtent> locate_batch_images(const BatchHeader& header,
                                             std::size_t header_size_bytes,
                                             std::uint32_t page_size_bytes) {
  std::vector<ImageExtent> extents(header.pages.size());
  auto offset_bytes = static_cast<std::uint32_t>(header_size_bytes);
  for (ImageExtent& extent : extents) {
    extent = {offset_bytes, page_size_bytes};
    offset_bytes += extent.size_bytes;
  }
  return extents;
}

std::vector<ImageExtent> locate_stored_images(const BatchHeader& header,
                                              std::uint32_t page_size_bytes) {
  return locate_batch_images(
      header, std::size_t{get_header_block_count(header.pages.size())} * kBlockSizeBytes,
      page_size_bytes);
}

std::size_t get_packed_header_size(const BatchHeader& header) {
  return get_encoded_size(header.pages.size(), header.volume_record.has_value());
}

std::uint32_t encode_packed_header(const BatchHeader& header, std::span<std::byte> encoded) {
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
    const auto& [key, checksum] = header.pages[index];
    store_record(EncodedPage{key.volume_id, key.page_number, checksum},
                 std::span(encoded).subspan(get_encoded_size(index)));
  }
  prefix.checksum = compute_header_checksum(encoded, prefix);
  store_record(prefix, encoded);
  return prefix.checksum;
}

bool is_valid_volume_record(const VolumeRecord& record) {
  if (record.is_live()) return record.id != get_volume_index(record.id);
  return record.state == VolumeState::kFree && record.page_count == 0;
}

std::optional<DecodedBatch> decode_packed_header(std::span<const std::byte> encoded) {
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
  const auto page_count = static_cast<std::uint32_t>(header.pages.size());
  const std::size_t block_count = get_header_block_count(page_count);
  PAGEPOOL_CHECK(page_count <= kMaxBatchPageCount && blocks.size() >= block_count * kBlockSizeBytes,
                 "page_count={} buffer_size_bytes={}", page_count, blocks.size());
  EncodedHeader encoded;
  std::memset(encoded.data(), 0, block_count * kFragmentSizeBytes);
  const std::uint32_t checksum = encode_packed_header(header, encoded);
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
  if (auto batch = decode_copy(blocks, 0, tag)) return batch;
  return decode_copy(blocks, kFragmentSizeBytes, tag);
}

}  // namespace pagepool
