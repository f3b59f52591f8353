#include "storage/packed_header.h"

#include <algorithm>
#include <array>
#include <bit>
#include <unordered_set>

#include "base/check.h"
#include "base/checksum.h"
#include "base/units.h"
#include "storage/parity.h"

namespace pagepool::packed_header {
namespace {

constexpr std::uint32_t kMagic = 0x344c5050;  // "PPL4"

enum class Kind : std::uint32_t { kFiller, kPages, kVolumes, kGroup };

struct Prefix {
  std::uint32_t magic;
  std::uint32_t checksum;  // Of the bytes from format_version to the end of the last item.
  std::uint64_t tag;
  std::uint32_t format_version;
  Kind kind;
  std::uint32_t item_count;
  std::uint32_t previous_checksum;
  InstanceId instance_id;
  std::uint64_t epoch;
  Lsn lsn;
  Lsn next_lsn;
  Lsn durable_lsn;
  Lsn committed_lsn;
  BatchOrigin origin;
  std::uint64_t zeros;
};

struct PageItem {
  VolumeId volume_id;
  std::uint32_t page_number;
  std::uint32_t checksum;
  std::uint32_t record_size_bytes;
};

struct VolumeItem {
  VolumeRecord record;
  std::uint32_t zeros;
};

static_assert(sizeof(Prefix) == kPrefixSizeBytes && sizeof(PageItem) == kPageItemSizeBytes &&
              sizeof(VolumeItem) == 152);

// One copy with its padding.
using PaddedCopy =
    std::array<std::byte, round_up(sizeof(Prefix) + kMaxBatchPageCount * sizeof(PageItem),
                                   kFragmentSizeBytes)>;

Kind get_kind(const BatchHeader& header) {
  if (!header.pages.empty()) return Kind::kPages;
  if (header.volume_record) return Kind::kVolumes;
  return header.group_record.empty() ? Kind::kFiller : Kind::kGroup;
}

std::uint32_t count_items(const BatchHeader& header) {
  if (!header.pages.empty()) return header.pages.size();
  return get_kind(header) == Kind::kFiller ? 0 : 1;
}

// Returns the size of the header, or 0 if its kind cannot have that many items.
std::size_t compute_size(Kind kind, std::uint32_t item_count) {
  switch (kind) {
    case Kind::kFiller:
      return item_count == 0 ? sizeof(Prefix) : 0;
    case Kind::kPages:
      if (item_count == 0 || item_count > kMaxBatchPageCount) return 0;
      return sizeof(Prefix) + item_count * sizeof(PageItem);
    case Kind::kVolumes:
      return item_count == 1 ? sizeof(Prefix) + sizeof(VolumeItem) : 0;
    case Kind::kGroup:
      return item_count == 1 ? sizeof(Prefix) + kGroupRecordSizeBytes : 0;
  }
  return 0;
}

// Returns 0 unless `prefix` can start a header.
std::size_t compute_size(const Prefix& prefix) {
  return prefix.magic == kMagic && prefix.format_version == kPackedFormatVersion
             ? compute_size(prefix.kind, prefix.item_count)
             : 0;
}

std::uint32_t compute_checksum(std::span<const std::byte> header_bytes) {
  return compute_crc32c(header_bytes.subspan(offsetof(Prefix, format_version)));
}

// Only a page that a later one of the batch supersedes may lack its record.
bool has_newest_records(std::span<const LogPageRecord> pages) {
  std::unordered_set<PageKey, PageKeyHash> keys_without_record;
  for (const LogPageRecord& page : pages) {
    if (page.record_size_bytes == 0) {
      keys_without_record.insert(page.key);
    } else if (!keys_without_record.empty()) {
      keys_without_record.erase(page.key);
    }
  }
  return keys_without_record.empty();
}

std::optional<DecodedBatch> decode_fragments(std::span<const std::byte> blocks,
                                             std::size_t copy_offset_bytes, HeaderTag tag) {
  const auto prefix = load_record<Prefix>(blocks.subspan(copy_offset_bytes));
  const std::size_t block_count = divide_rounding_up(compute_size(prefix), kFragmentSizeBytes);
  if (block_count == 0 || blocks.size() < block_count * kBlockSizeBytes ||
      (tag.get_value(prefix.lsn) != 0 && prefix.tag != tag.value)) {
    return std::nullopt;
  }
  PaddedCopy encoded;
  for (std::size_t index = 0; index < block_count; ++index) {
    std::memcpy(&encoded[index * kFragmentSizeBytes],
                &blocks[index * kBlockSizeBytes + copy_offset_bytes], kFragmentSizeBytes);
  }
  return decode_copy(encoded);
}

}  // namespace

std::size_t get_size(const BatchHeader& header) {
  return compute_size(get_kind(header), count_items(header));
}

std::uint32_t encode_copy(const BatchHeader& header, std::span<std::byte> encoded,
                          std::uint64_t tag) {
  PAGEPOOL_CHECK(
      get_size(header) != 0 && encoded.size() >= get_size(header) &&
          (header.group_record.empty() || header.group_record.size() == kGroupRecordSizeBytes),
      "page_count={} group_record_size_bytes={} buffer_size_bytes={}", header.pages.size(),
      header.group_record.size(), encoded.size());
  Prefix prefix{.magic = kMagic,
                .tag = tag,
                .format_version = kPackedFormatVersion,
                .kind = get_kind(header),
                .item_count = count_items(header),
                .previous_checksum = header.previous_checksum,
                .instance_id = header.instance_id,
                .epoch = header.epoch,
                .lsn = header.lsn,
                .next_lsn = header.next_lsn,
                .durable_lsn = header.durable_lsn,
                .committed_lsn = header.committed_lsn,
                .origin = header.origin};
  store_record(prefix, encoded);
  std::span<std::byte> items = encoded.subspan(sizeof(prefix));
  if (prefix.kind == Kind::kVolumes) store_record(VolumeItem{*header.volume_record, 0}, items);
  if (prefix.kind == Kind::kGroup) std::ranges::copy(header.group_record, items.begin());
  for (const auto& [key, checksum, record_size_bytes] : header.pages) {
    store_record(PageItem{key.volume_id, key.page_number, checksum, record_size_bytes}, items);
    items = items.subspan(sizeof(PageItem));
  }
  prefix.checksum = compute_checksum(encoded.first(get_size(header)));
  store_record(prefix, encoded);
  return prefix.checksum;
}

std::optional<DecodedBatch> decode_copy(std::span<const std::byte> encoded) {
  if (encoded.size() < sizeof(Prefix)) return std::nullopt;
  const auto prefix = load_record<Prefix>(encoded);
  const std::size_t size_bytes = compute_size(prefix);
  if (size_bytes == 0 || encoded.size() < size_bytes ||
      compute_checksum(encoded.first(size_bytes)) != prefix.checksum) {
    return std::nullopt;
  }
  BatchHeader header{.instance_id = prefix.instance_id,
                     .epoch = prefix.epoch,
                     .lsn = prefix.lsn,
                     .next_lsn = prefix.next_lsn,
                     .durable_lsn = prefix.durable_lsn,
                     .previous_checksum = prefix.previous_checksum,
                     .format_version = kPackedFormatVersion,
                     .committed_lsn = prefix.committed_lsn,
                     .origin = prefix.origin};
  const std::span<const std::byte> items = encoded.first(size_bytes).subspan(sizeof(prefix));
  if (prefix.kind == Kind::kVolumes) {
    header.volume_record = load_record<VolumeItem>(items).record;
    if (!is_valid_volume_record(*header.volume_record)) return std::nullopt;
  } else if (prefix.kind == Kind::kGroup) {
    header.group_record.assign(items.begin(), items.end());
  } else {
    header.pages.reserve(prefix.item_count);
    for (std::size_t offset = 0; offset < items.size(); offset += sizeof(PageItem)) {
      const auto item = load_record<PageItem>(items.subspan(offset));
      header.pages.push_back(
          {{item.volume_id, item.page_number}, item.checksum, item.record_size_bytes});
    }
    if (!has_newest_records(header.pages)) return std::nullopt;
  }
  return DecodedBatch{std::move(header), prefix.checksum};
}

std::uint32_t encode_blocks(const BatchHeader& header, std::span<std::byte> blocks,
                            std::uint64_t tag) {
  const std::size_t block_count = divide_rounding_up(get_size(header), kFragmentSizeBytes);
  PAGEPOOL_CHECK(blocks.size() >= block_count * kBlockSizeBytes,
                 "block_count={} buffer_size_bytes={}", block_count, blocks.size());
  PaddedCopy encoded;
  std::memset(encoded.data(), 0, block_count * kFragmentSizeBytes);
  const std::uint32_t checksum = encode_copy(header, encoded, tag);
  for (std::size_t index = 0; index < 2 * block_count; ++index) {
    std::memcpy(&blocks[index * kFragmentSizeBytes], &encoded[index / 2 * kFragmentSizeBytes],
                kFragmentSizeBytes);
  }
  return checksum;
}

std::optional<DecodedBatch> decode_blocks(std::span<const std::byte> blocks, HeaderTag tag) {
  if (blocks.size() < kBlockSizeBytes) return std::nullopt;
  if (auto batch = decode_fragments(blocks, 0, tag)) return batch;
  return decode_fragments(blocks, kFragmentSizeBytes, tag);
}

void store_tag(std::uint64_t tag, std::span<std::byte> blocks) {
  for (const std::size_t copy_offset_bytes : {std::size_t{0}, kFragmentSizeBytes})
    store_record(tag, blocks.subspan(copy_offset_bytes + offsetof(Prefix, tag)));
}

std::span<std::byte> get_parity(const BatchHeader& header, std::span<std::byte> blocks) {
  const std::size_t padded_size_bytes = round_up(get_size(header), kFragmentSizeBytes);
  const std::size_t size_bytes = std::bit_floor(padded_size_bytes - get_size(header));
  if (header.pages.empty() || size_bytes < kMinParitySizeBytes) return {};
  return blocks.first(2 * padded_size_bytes).last(size_bytes);
}

}  // namespace pagepool::packed_header
