#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/page_key.h"
#include "base/units.h"
#include "platform/aligned_buffer.h"
#include "platform/file.h"

namespace pagepool {

// Block b of a checksum file is at offset b * kBlockSizeBytes and describes the pages from
// b * kChecksumsPerBlock on.
inline constexpr std::uint32_t kChecksumsPerBlock = 256;

using ChecksumBlock = std::array<PageVersion, kChecksumsPerBlock>;

constexpr std::uint64_t get_checksum_file_size(std::uint32_t page_count) {
  return divide_rounding_up(page_count, kChecksumsPerBlock) * kBlockSizeBytes;
}

void encode_checksum_block(VolumeId volume_id, std::uint32_t block_index,
                           std::span<const PageVersion, kChecksumsPerBlock> versions,
                           std::span<std::byte> block);

// A record that is damaged, zeroed or belongs to another page is decoded as kDamagedLsn.
[[nodiscard]] ChecksumBlock decode_checksum_block(VolumeId volume_id, std::uint32_t block_index,
                                                  std::span<const std::byte> block);

// Replaces each kDamagedLsn in the decoded `versions` for which another read gives a version.
void reread_damaged_records(const File& file, VolumeId volume_id, std::uint32_t block_index,
                            ChecksumBlock& versions);

// Fails if the block is unreadable.
Result<ChecksumBlock> read_checksum_block(const File& file, VolumeId volume_id,
                                          std::uint32_t block_index);

// Gives the record of `key` in its encoded `block` the page checksum `checksum`, if it has
// `version`.
void replace_page_checksum(PageKey key, PageVersion version, std::uint32_t checksum,
                           std::span<std::byte> block);

// The version of a page that is unchanged since a start could not read its record. That record may
// be intact, so a writer of its block reads the block again and keeps it.
inline constexpr PageVersion kUnreadVersion{kDamagedLsn, 1};

[[nodiscard]] bool has_unread_records(std::span<const std::byte> blocks);
// Replaces each kUnreadVersion in the encoded `blocks` with the version in `stored_blocks`.
void restore_unread_records(VolumeId volume_id, std::uint32_t block_index,
                            std::span<const std::byte> stored_blocks, std::span<std::byte> blocks);
// The same for those blocks of `file` that are readable.
void restore_unread_records(VolumeId volume_id, std::uint32_t block_index, const File& file,
                            std::span<std::byte> blocks);

// Returns the index for which `block` was encoded, if its first and last records agree on one.
[[nodiscard]] std::optional<std::uint32_t> identify_checksum_block(
    VolumeId volume_id, std::span<const std::byte> block);

// The file version of storage/file_version.h is in block 0, and its guard version in this block.
inline constexpr std::uint32_t kGuardBlockIndex = 1;
inline constexpr std::uint32_t kVersionedBlockCount = 2;

struct StoredFileVersion {
  std::uint64_t version = 0;
  bool is_guarded = false;  // Its writer had made a guard version durable.
};

// Adds a version to an encoded block, which has version 0.
void encode_file_version(VolumeId volume_id, std::uint64_t version, std::span<std::byte> block,
                         std::uint32_t block_index = 0, bool is_guarded = false);
// Returns nothing if each of the block's 8 copies of the version is damaged.
[[nodiscard]] std::optional<StoredFileVersion> decode_file_version(VolumeId volume_id,
                                                                   std::span<const std::byte> block,
                                                                   std::uint32_t block_index = 0);

// Writes and syncs the blocks from `first_block_index` to the end of a volume of `page_count`
// pages. `versions` starts at the first page of that block; the pages after its end are unwritten.
// An overwrite is read back, because a dropped one would leave valid records of older versions.
Status write_checksum_blocks(const File& file, VolumeId volume_id, std::uint32_t first_block_index,
                             std::uint32_t page_count, std::span<const PageVersion> versions,
                             std::uint64_t file_version = 0, bool is_overwrite = false);

// Fails unless the file has `expected_blocks` from `block_index` on.
Status read_back_blocks(const File& file, std::uint32_t block_index,
                        std::span<const std::byte> expected_blocks);

}  // namespace pagepool
