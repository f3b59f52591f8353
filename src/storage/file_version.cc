#include "storage/file_version.h"

#include <algorithm>

#include "base/failpoint.h"
#include "storage/durable_file.h"
#include "storage/manifest.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

// Keeps the records of the block, and leaves an unreadable block unchanged.
Status write_guard_version(const File& checksums, VolumeId volume_id, std::uint64_t version) {
  const Result<ChecksumBlock> stored = read_checksum_block(checksums, volume_id, kGuardBlockIndex);
  if (!stored) return {};
  return write_checksum_blocks(checksums, volume_id, kGuardBlockIndex,
                               kVersionedBlockCount * kChecksumsPerBlock, *stored, version,
                               /*is_overwrite=*/true);
}

// `first_block` has no version if it is damaged or unreadable.
Result<bool> is_file_outdated(const File& checksums, const CatalogEntry& volume,
                              std::uint64_t min_version, std::span<const std::byte> first_block) {
  if (decode_file_version(volume.id, first_block)) {
    // Only an unfinished update needs the read of the guard block.
    const auto version = check_file_version(checksums, volume.id, min_version, first_block);
    return !version ||
           (*version != min_version && !check_file_version(checksums, volume.id, min_version));
  }
  if (!check_file_version(checksums, volume.id, min_version)) return true;  // A second read.
  if (volume.page_count <= kGuardBlockIndex * kChecksumsPerBlock) return false;
  const AlignedBuffer block(kBlockSizeBytes);
  Status status =
      read_with_retries(checksums, kGuardBlockIndex * kBlockSizeBytes, block.get_bytes());
  if (!status && status.error().code == ErrorCode::kCorruption) return false;  // The file is short.
  PAGEPOOL_TRY(std::move(status));
  const auto guard = decode_file_version(volume.id, block.get_bytes(), kGuardBlockIndex);
  // An upgrade stores version 1 without a guard.
  return guard && std::max<std::uint64_t>(guard->version, 1) < min_version;
}

}  // namespace

Result<std::uint64_t> check_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version,
                                         std::span<const std::byte> first_blocks) {
  const auto [version, is_guarded] =
      decode_file_version(volume_id, first_blocks).value_or(StoredFileVersion{min_version});
  if (version < min_version) {
    return make_error(ErrorCode::kCorruption,
                      "'{}' is an older copy: it has file_version={}, but had file_version={}",
                      checksums.get_path(), version, min_version);
  }
  if (!is_guarded || version == min_version || first_blocks.size() == kBlockSizeBytes)
    return version;
  const auto guard =
      decode_file_version(volume_id, first_blocks.subspan(kBlockSizeBytes), kGuardBlockIndex);
  if (!guard || guard->version > min_version) return version;
  return make_error(ErrorCode::kCorruption,
                    "'{}' is an older copy: it has guard_version={}, but had one above {}",
                    checksums.get_path(), guard->version, min_version);
}

// The blocks are read in the opposite order to that of their writes, so an update can be running.
Result<std::uint64_t> check_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version) {
  const AlignedBuffer buffer(kVersionedBlockCount * kBlockSizeBytes);
  std::span<std::byte> blocks = buffer.get_bytes();
  if (!checksums.read_at(0, blocks.first(kBlockSizeBytes))) return min_version;
  if (!checksums.read_at(kBlockSizeBytes, blocks.last(kBlockSizeBytes)))
    blocks = blocks.first(kBlockSizeBytes);
  return check_file_version(checksums, volume_id, min_version, blocks);
}

// Both blocks are read back, because a write that the disk drops would make the file outdated.
Result<std::uint64_t> raise_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version,
                                         std::span<std::byte> first_blocks) {
  const std::span<std::byte> first_block = first_blocks.first(kBlockSizeBytes);
  const std::span<std::byte> guard_block = first_blocks.subspan(kBlockSizeBytes);
  const bool is_guarded = !guard_block.empty();
  restore_unread_records(volume_id, /*block_index=*/0, checksums, first_blocks);
  if (is_guarded) {
    PAGEPOOL_ASSIGN(const std::uint64_t stored_version,
                    check_file_version(checksums, volume_id, min_version));
    encode_file_version(volume_id, stored_version + 1, guard_block, kGuardBlockIndex);
    PAGEPOOL_TRY(checksums.write_at(kGuardBlockIndex * kBlockSizeBytes, guard_block));
    PAGEPOOL_TRY(checksums.sync_data());
    PAGEPOOL_TRY(read_back_blocks(checksums, kGuardBlockIndex, guard_block));
  }
  PAGEPOOL_ASSIGN(std::uint64_t version, check_file_version(checksums, volume_id, min_version));
  PAGEPOOL_FAILPOINT("volume.before_version_write");
  encode_file_version(volume_id, ++version, first_block, /*block_index=*/0, is_guarded);
  PAGEPOOL_TRY(checksums.write_at(0, first_block));
  PAGEPOOL_TRY(read_back_blocks(checksums, /*block_index=*/0, first_block));
  if (is_guarded) PAGEPOOL_TRY(read_back_blocks(checksums, kGuardBlockIndex, guard_block));
  return version;
}

Status rewrite_checksum_blocks(const DataPaths& paths, const File& checksums, VolumeId volume_id,
                               std::uint32_t first_block_index, std::uint32_t page_count,
                               std::span<const PageVersion> versions) {
  PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths));
  if (manifest.instance.get_format_version() < kFileVersionFormatVersion || page_count == 0)
    return write_checksum_blocks(checksums, volume_id, first_block_index, page_count, versions,
                                 /*file_version=*/0, /*is_overwrite=*/true);

  const std::uint32_t index = get_volume_index(volume_id);
  PAGEPOOL_ASSIGN(const auto stored_versions, read_file_versions(paths, index, index + 1));
  const AlignedBuffer first_block(kBlockSizeBytes);
  if (first_block_index == 0) {
    ChecksumBlock first_versions{};
    const std::size_t version_count = std::min(versions.size(), first_versions.size());
    std::copy_n(versions.begin(), version_count, first_versions.begin());
    encode_checksum_block(volume_id, first_block_index++, first_versions, first_block.get_bytes());
    versions = versions.subspan(version_count);
  } else if (const Result<ChecksumBlock> stored = read_checksum_block(checksums, volume_id, 0)) {
    encode_checksum_block(volume_id, 0, *stored, first_block.get_bytes());
  } else {  // The block may become readable again, so it keeps its records and its version.
    return write_checksum_blocks(checksums, volume_id, first_block_index, page_count, versions,
                                 stored_versions.front(), /*is_overwrite=*/true);
  }
  PAGEPOOL_ASSIGN(std::uint64_t version, check_file_version(checksums, volume_id, 0));
  version = std::max(version, stored_versions.front()) + 1;
  if (first_block_index * kBlockSizeBytes < get_checksum_file_size(page_count)) {
    PAGEPOOL_TRY(write_checksum_blocks(checksums, volume_id, first_block_index, page_count,
                                       versions, version, /*is_overwrite=*/true));
  }
  if (first_block_index > kGuardBlockIndex)
    PAGEPOOL_TRY(write_guard_version(checksums, volume_id, version));
  restore_unread_records(volume_id, /*block_index=*/0, checksums, first_block.get_bytes());
  encode_file_version(volume_id, version, first_block.get_bytes());
  PAGEPOOL_TRY(write_durably(checksums, 0, first_block.get_bytes()));
  PAGEPOOL_TRY(read_back_blocks(checksums, /*block_index=*/0, first_block.get_bytes()));
  PAGEPOOL_TRY(persist_file_versions(paths, {{index, version}}));
  return {};
}

Result<std::vector<CatalogEntry>> find_outdated_volumes(const DataPaths& paths,
                                                        std::span<const CatalogEntry> volumes,
                                                        IoPipeline& pipeline) {
  std::vector<CatalogEntry> outdated_volumes;
  if (volumes.empty()) return outdated_volumes;
  const std::uint32_t first_index = get_volume_index(volumes.front().id);
  PAGEPOOL_ASSIGN(const auto min_versions,
                  read_file_versions(paths, first_index, get_volume_index(volumes.back().id) + 1));
  for (const CatalogEntry& volume : volumes) {
    const std::uint64_t min_version = min_versions.at(get_volume_index(volume.id) - first_index);
    if (min_version == 0 || volume.page_count == 0) continue;
    // A missing or empty file has no valid record, and so no outdated one.
    Result<SharedFile> opened = open_for_direct_reads(paths.get_checksums_path(volume.id));
    if (!opened && opened.error().code == ErrorCode::kNotFound) continue;
    PAGEPOOL_ASSIGN(const SharedFile file, std::move(opened));
    const auto check_block = [&outdated_volumes, &volume, file,
                              min_version](std::span<const std::byte> block) -> Status {
      PAGEPOOL_ASSIGN(const bool is_outdated, is_file_outdated(*file, volume, min_version, block));
      if (is_outdated) outdated_volumes.push_back(volume);
      return {};
    };
    const auto read_unless_empty = [file](std::span<std::byte> block) -> Status {
      std::ranges::fill(block, std::byte{0});
      const Status status = read_or_zero_blocks(*file, 0, block);
      return status || status.error().code == ErrorCode::kCorruption ? Status() : status;
    };
    pipeline.enqueue_read(file, 0, kBlockSizeBytes, check_block, read_unless_empty);
    PAGEPOOL_TRY(pipeline.wait_for_capacity());
  }
  PAGEPOOL_TRY(pipeline.wait_until_idle());
  return outdated_volumes;
}

Status check_file_versions(const DataPaths& paths, std::span<const CatalogEntry> volumes,
                           IoPipeline& pipeline) {
  PAGEPOOL_ASSIGN(const auto outdated_volumes, find_outdated_volumes(paths, volumes, pipeline));
  if (outdated_volumes.empty()) return {};
  const CatalogEntry& volume = outdated_volumes.front();
  return make_error(
      ErrorCode::kCorruption,
      "'{}' has lost its file version or is an older copy, so any page of volume '{}' could be "
      "stale; put that volume's current files back, restore a backup, or run 'pagepool salvage'",
      paths.get_checksums_path(volume.id), volume.name.get_text());
}

}  // namespace pagepool
