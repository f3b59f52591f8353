#include "storage/checksum_file.h"

#include <algorithm>

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

#include "base/checksum.h"
#include "storage/encoding.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

// Occupies the top byte of the LSN field, so that a valid record is never all zeros.
constexpr std::uint64_t kVersionTag = std::uint64_t{kFormatVersion} << 56;
// Above the tag, record N of the first block has hexadecimal digit N % 16 of the file version.
// A guarded version has zeros instead in the second half of each sector.
constexpr int kDigitShift = 60;
constexpr std::uint32_t kDigitCount = 16;

constexpr std::uint64_t kWriteSizeBytes = kMiB;

struct EncodedVersion {
  [[nodiscard]] Lsn get_lsn() const {
    return (tagged_lsn & ((std::uint64_t{1} << kDigitShift) - 1)) ^ kVersionTag;
  }

  [[nodiscard]] bool is_unread() const {
    return PageVersion{get_lsn(), page_checksum} == kUnreadVersion;
  }

  std::uint64_t tagged_lsn;
  std::uint32_t page_checksum;
  std::uint32_t check_value;  // compute_record_checksum() XOR the page number.
};

static_assert(sizeof(EncodedVersion) * kChecksumsPerBlock == kBlockSizeBytes);

#ifdef __x86_64__
// A 2 TB volume has 244 million records, and the general routine is slow for 16 bytes.
[[gnu::target("sse4.2")]] std::uint32_t compute_crc32c_of_words(std::uint64_t first_word,
                                                                std::uint64_t second_word) {
  return ~static_cast<std::uint32_t>(
      _mm_crc32_u64(_mm_crc32_u64(UINT32_MAX, first_word), second_word));
}
#endif

std::uint32_t compute_record_checksum(VolumeId volume_id, EncodedVersion record) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) {
    return compute_crc32c_of_words(record.tagged_lsn,
                                   std::uint64_t{volume_id} << 32 | record.page_checksum);
  }
#endif
  record.check_value = volume_id;
  return compute_crc32c(get_record_bytes(record));
}

EncodedVersion load_version_record(std::span<const std::byte> block, std::uint32_t index) {
  return load_record<EncodedVersion>(block.subspan(index * sizeof(EncodedVersion)));
}

// Returns the only page for which `record` is valid.
std::optional<std::uint32_t> decode_page_number(VolumeId volume_id, const EncodedVersion& record) {
  if (record.get_lsn() >> kLsnBitCount != 0) return std::nullopt;
  return record.check_value ^ compute_record_checksum(volume_id, record);
}

void store_version_record(VolumeId volume_id, std::uint32_t page_number, PageVersion version,
                          std::uint64_t digit, std::span<std::byte> block) {
  EncodedVersion record{version.lsn | kVersionTag | digit << kDigitShift, version.checksum};
  record.check_value = compute_record_checksum(volume_id, record) ^ page_number;
  store_record(record, block.subspan(page_number % kChecksumsPerBlock * sizeof(record)));
}

// Returns the number in the kDigitCount records from `first_page_number`, if all are valid.
std::optional<std::uint64_t> decode_digits(VolumeId volume_id, std::span<const std::byte> block,
                                           std::uint32_t first_page_number) {
  std::uint64_t number = 0;
  for (std::uint32_t index = 0; index < kDigitCount; ++index) {
    const std::uint32_t page_number = first_page_number + index;
    const EncodedVersion record = load_version_record(block, page_number % kChecksumsPerBlock);
    if (decode_page_number(volume_id, record) != page_number) return std::nullopt;
    number |= record.tagged_lsn >> kDigitShift << (index * 4);
  }
  return number;
}

}  // namespace

void encode_checksum_block(VolumeId volume_id, std::uint32_t block_index,
                           std::span<const PageVersion, kChecksumsPerBlock> versions,
                           std::span<std::byte> block) {
  for (std::uint32_t index = 0; index < kChecksumsPerBlock; ++index) {
    store_version_record(volume_id, block_index * kChecksumsPerBlock + index, versions[index],
                         /*digit=*/0, block);
  }
}

ChecksumBlock decode_checksum_block(VolumeId volume_id, std::uint32_t block_index,
                                    std::span<const std::byte> block) {
  ChecksumBlock versions;
  for (std::uint32_t index = 0; index < kChecksumsPerBlock; ++index) {
    const EncodedVersion record = load_version_record(block, index);
    const bool is_valid =
        decode_page_number(volume_id, record) == block_index * kChecksumsPerBlock + index;
    versions[index] =
        is_valid ? PageVersion{record.get_lsn(), record.page_checksum} : PageVersion{kDamagedLsn};
  }
  return versions;
}

void reread_damaged_records(const File& file, VolumeId volume_id, std::uint32_t block_index,
                            ChecksumBlock& versions) {
  for (std::uint32_t count = 1; count < kReadAttemptCount; ++count) {
    if (std::ranges::count(versions, kDamagedLsn, &PageVersion::lsn) == 0) return;
    const AlignedBuffer block(kBlockSizeBytes);
    if (!file.read_at(block_index * kBlockSizeBytes, block.get_bytes())) return;
    const ChecksumBlock stored = decode_checksum_block(volume_id, block_index, block.get_bytes());
    for (std::uint32_t index = 0; index < kChecksumsPerBlock; ++index) {
      if (versions[index].lsn == kDamagedLsn) versions[index] = stored[index];
    }
  }
}

Result<ChecksumBlock> read_checksum_block(const File& file, VolumeId volume_id,
                                          std::uint32_t block_index) {
  const AlignedBuffer block(kBlockSizeBytes);
  if (const Status status =
          read_with_retries(file, block_index * kBlockSizeBytes, block.get_bytes());
      !status) {
    Error error = status.error();
    error.message += "; if that persists, run 'pagepool salvage --keep-unverified-pages'";
    return Failure(std::move(error));
  }
  ChecksumBlock versions = decode_checksum_block(volume_id, block_index, block.get_bytes());
  reread_damaged_records(file, volume_id, block_index, versions);
  return versions;
}

void replace_page_checksum(PageKey key, PageVersion version, std::uint32_t checksum,
                           std::span<std::byte> block) {
  const EncodedVersion record = load_version_record(block, key.page_number % kChecksumsPerBlock);
  // A start replaces kAdoptedLsn only in memory.
  const bool has_version = record.get_lsn() == version.lsn ||
                           (record.get_lsn() == kAdoptedLsn && version.lsn < kFirstLsn);
  if (decode_page_number(key.volume_id, record) == key.page_number && has_version &&
      record.page_checksum == version.checksum) {
    store_version_record(key.volume_id, key.page_number, {version.lsn, checksum},
                         record.tagged_lsn >> kDigitShift, block);
  }
}

bool has_unread_records(std::span<const std::byte> blocks) {
  for (std::uint32_t index = 0; index < blocks.size() / sizeof(EncodedVersion); ++index) {
    if (load_version_record(blocks, index).is_unread()) return true;
  }
  return false;
}

void restore_unread_records(VolumeId volume_id, std::uint32_t block_index,
                            std::span<const std::byte> stored_blocks, std::span<std::byte> blocks) {
  for (std::uint32_t index = 0; index < blocks.size() / sizeof(EncodedVersion); ++index) {
    const std::uint32_t page_number = block_index * kChecksumsPerBlock + index;
    const EncodedVersion record = load_version_record(blocks, index);
    const EncodedVersion stored = load_version_record(stored_blocks, index);
    if (!record.is_unread() || decode_page_number(volume_id, stored) != page_number) continue;
    store_version_record(volume_id, page_number, {stored.get_lsn(), stored.page_checksum},
                         record.tagged_lsn >> kDigitShift,
                         blocks.subspan(index / kChecksumsPerBlock * kBlockSizeBytes));
  }
}

void restore_unread_records(VolumeId volume_id, std::uint32_t block_index, const File& file,
                            std::span<std::byte> blocks) {
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockSizeBytes), ++block_index) {
    const std::span<std::byte> block = blocks.first(kBlockSizeBytes);
    if (!has_unread_records(block)) continue;
    const AlignedBuffer stored(kBlockSizeBytes);
    if (file.read_at(block_index * kBlockSizeBytes, stored.get_bytes()))
      restore_unread_records(volume_id, block_index, stored.get_bytes(), block);
  }
}

std::optional<std::uint32_t> identify_checksum_block(VolumeId volume_id,
                                                     std::span<const std::byte> block) {
  constexpr std::uint32_t kLastIndex = kChecksumsPerBlock - 1;
  const auto first_page = decode_page_number(volume_id, load_version_record(block, 0));
  const auto last_page = decode_page_number(volume_id, load_version_record(block, kLastIndex));
  if (!first_page || *first_page % kChecksumsPerBlock != 0 ||
      last_page != *first_page + kLastIndex) {
    return std::nullopt;
  }
  return *first_page / kChecksumsPerBlock;
}

void encode_file_version(VolumeId volume_id, std::uint64_t version, std::span<std::byte> block,
                         std::uint32_t block_index, bool is_guarded) {
  const ChecksumBlock versions = decode_checksum_block(volume_id, block_index, block);
  for (std::uint32_t index = 0; index < kChecksumsPerBlock; ++index) {
    const std::uint64_t number = is_guarded && index / kDigitCount % 2 == 1 ? 0 : version;
    store_version_record(volume_id, block_index * kChecksumsPerBlock + index, versions[index],
                         number >> (index % kDigitCount * 4) & 0xf, block);
  }
}

std::optional<StoredFileVersion> decode_file_version(VolumeId volume_id,
                                                     std::span<const std::byte> block,
                                                     std::uint32_t block_index) {
  std::optional<StoredFileVersion> newest;
  for (std::uint32_t index = 0; index < kChecksumsPerBlock; index += 2 * kDigitCount) {
    const std::uint32_t page_number = block_index * kChecksumsPerBlock + index;
    const auto first = decode_digits(volume_id, block, page_number);
    const auto second = decode_digits(volume_id, block, page_number + kDigitCount);
    if (!first && second.value_or(0) == 0) continue;
    const std::uint64_t version = std::max(first.value_or(0), second.value_or(0));
    if (!newest || version > newest->version) newest = StoredFileVersion{version};
    newest->is_guarded |= version == newest->version && version != 0 && second == 0U;
  }
  return newest;
}

Status write_checksum_blocks(const File& file, VolumeId volume_id, std::uint32_t first_block_index,
                             std::uint32_t page_count, std::span<const PageVersion> versions,
                             std::uint64_t file_version, bool is_overwrite) {
  const std::uint64_t end_bytes = get_checksum_file_size(page_count);
  const AlignedBuffer buffer(std::min(kWriteSizeBytes, end_bytes));
  for (std::uint32_t block_index = first_block_index; block_index * kBlockSizeBytes < end_bytes;) {
    const std::uint64_t offset_bytes = block_index * kBlockSizeBytes;
    const auto bytes =
        buffer.get_bytes().first(std::min(kWriteSizeBytes, end_bytes - offset_bytes));
    for (auto block = bytes; !block.empty(); block = block.subspan(kBlockSizeBytes)) {
      const std::size_t version_count = std::min<std::size_t>(versions.size(), kChecksumsPerBlock);
      ChecksumBlock block_versions{};
      std::copy_n(versions.begin(), version_count, block_versions.begin());
      versions = versions.subspan(version_count);
      encode_checksum_block(volume_id, block_index, block_versions, block);
      if (block_index < kVersionedBlockCount)
        encode_file_version(volume_id, file_version, block, block_index);
      ++block_index;
    }
    if (is_overwrite)
      restore_unread_records(volume_id, offset_bytes / kBlockSizeBytes, file, bytes);
    PAGEPOOL_TRY(file.write_at(offset_bytes, bytes));
    if (is_overwrite) PAGEPOOL_TRY(read_back_blocks(file, offset_bytes / kBlockSizeBytes, bytes));
  }
  return file.sync_data();
}

Status read_back_blocks(const File& file, std::uint32_t block_index,
                        std::span<const std::byte> expected_blocks) {
  const AlignedBuffer stored_blocks(expected_blocks.size());
  PAGEPOOL_TRY(file.read_at(block_index * kBlockSizeBytes, stored_blocks.get_bytes()));
  if (std::ranges::equal(expected_blocks, stored_blocks.get_bytes())) return {};
  return make_system_error(EIO, "cannot read back block {} of '{}'", block_index, file.get_path());
}

}  // namespace pagepool
