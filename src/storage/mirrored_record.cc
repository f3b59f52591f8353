#include "storage/mirrored_record.h"

#include <algorithm>

#include "base/checksum.h"
#include "storage/durable_file.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kRecordMagic = 0x4c4f4f5045474150;  // "PAGEPOOL"

struct BlockPrefix {
  std::uint64_t magic;
  std::uint32_t checksum;  // Of the rest of the block.
  std::uint32_t format_version;
  RecordKind kind;
  std::uint32_t reserved;
  std::uint64_t sequence;
};

static_assert(sizeof(BlockPrefix) + MirroredRecord::kMaxPayloadBytes == kBlockSizeBytes);

std::uint32_t compute_block_checksum(std::span<const std::byte> block) {
  return compute_crc32c(block.subspan(offsetof(BlockPrefix, format_version)));
}

bool is_corrupt(const Result<std::uint64_t>& sequence) {
  return !sequence && sequence.error().code == ErrorCode::kCorruption;
}

}  // namespace

void encode_record_block(const RecordBlockHeader& header, std::span<const std::byte> payload,
                         std::span<std::byte> block) {
  BlockPrefix prefix{.magic = kRecordMagic,
                     .format_version = header.format_version,
                     .kind = header.kind,
                     .sequence = header.sequence};
  std::ranges::fill(block, std::byte{0});
  std::ranges::copy(payload, &block[sizeof(prefix)]);
  store_record(prefix, block);
  prefix.checksum = compute_block_checksum(block);
  store_record(prefix, block);
}

std::optional<RecordBlockHeader> decode_record_block(std::span<const std::byte> block,
                                                     std::span<std::byte> payload) {
  const auto prefix = load_record<BlockPrefix>(block);
  if (prefix.magic != kRecordMagic || prefix.checksum != compute_block_checksum(block))
    return std::nullopt;
  std::ranges::copy(block.subspan(sizeof(prefix), payload.size()), payload.begin());
  return RecordBlockHeader{prefix.kind, prefix.format_version, prefix.sequence};
}

Result<std::uint64_t> MirroredRecord::read_copy(int copy_index, std::span<std::byte> block) const {
  PAGEPOOL_TRY(file_.read_at(offset_bytes_ + copy_index * kBlockSizeBytes, block));
  const std::optional<RecordBlockHeader> header = decode_record_block(block);
  if (header && header->format_version > kTestFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "'{}' has format_version={}, but this program reads format_version={}",
                      file_.get_path(), header->format_version, kNewestFormatVersion);
  }
  if (!header || header->kind != kind_ || header->sequence == 0) {
    return make_error(ErrorCode::kCorruption,
                      "'{}' has no intact copy of the pagepool record at offset {}",
                      file_.get_path(), offset_bytes_);
  }
  return header->sequence;
}

Status MirroredRecord::read_payload(std::span<std::byte> payload, bool* needs_repair) const {
  const AlignedBuffer buffer(kSizeBytes);
  const auto first_block = buffer.get_bytes().first(kBlockSizeBytes);
  const auto second_block = buffer.get_bytes().last(kBlockSizeBytes);
  const Result<std::uint64_t> first = read_copy(0, first_block);
  const Result<std::uint64_t> second = read_copy(1, second_block);
  // An unreadable copy may be intact, so its error takes precedence over corruption.
  if (!first && !second) return Failure(is_corrupt(first) ? second.error() : first.error());
  if (needs_repair != nullptr && first.value_or(0) != second.value_or(0)) *needs_repair = true;
  const auto block = first.value_or(0) >= second.value_or(0) ? first_block : second_block;
  std::memcpy(payload.data(), &block[sizeof(BlockPrefix)], payload.size());
  return {};
}

Status MirroredRecord::write_payload(std::span<const std::byte> payload,
                                     std::uint32_t format_version) const {
  const AlignedBuffer buffer(kBlockSizeBytes);
  const std::span<std::byte> block = buffer.get_bytes();
  const Result<std::uint64_t> first = read_copy(0, block);
  const std::uint64_t first_sequence = first.value_or(0);
  const Result<std::uint64_t> second = read_copy(1, block);
  const std::uint64_t second_sequence = second.value_or(0);

  encode_record_block({kind_, format_version, std::max(first_sequence, second_sequence) + 1},
                      payload, block);

  // The older or damaged copy is replaced first, so a torn write never destroys the only good one.
  const int older_index =
      first_sequence <= second_sequence && (is_corrupt(first) || !is_corrupt(second)) ? 0 : 1;
  for (const int copy_index : {older_index, 1 - older_index}) {
    PAGEPOOL_TRY(write_and_verify(file_, offset_bytes_ + copy_index * kBlockSizeBytes, block));
  }
  return {};
}

}  // namespace pagepool
