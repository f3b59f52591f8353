#include "storage/file_version.h"

#include <algorithm>
#include <cerrno>

#include "storage/durable_file.h"
#include "storage/manifest.h"

namespace pagepool {

Result<std::uint64_t> check_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version,
                                         std::span<const std::byte> first_block) {
  const std::uint64_t version = decode_file_version(volume_id, first_block).value_or(min_version);
  if (version >= min_version) return version;
  return make_error(ErrorCode::kCorruption,
                    "'{}' is an older copy: it has file_version={}, but had file_version={}",
                    checksums.get_path(), version, min_version);
}

Result<std::uint64_t> check_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version) {
  const AlignedBuffer block(kBlockSizeBytes);
  if (!checksums.read_at(0, block.get_bytes())) return min_version;
  return check_file_version(checksums, volume_id, min_version, block.get_bytes());
}

Result<std::uint64_t> raise_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version,
                                         std::span<std::byte> first_block) {
  PAGEPOOL_ASSIGN(std::uint64_t version, check_file_version(checksums, volume_id, min_version));
  encode_file_version(volume_id, ++version, first_block);
  PAGEPOOL_TRY(checksums.write_at(0, first_block));
  // A write that the disk drops would make the file outdated.
  const AlignedBuffer stored_block(kBlockSizeBytes);
  PAGEPOOL_TRY(checksums.read_at(0, stored_block.get_bytes()));
  if (std::ranges::equal(first_block, stored_block.get_bytes())) return version;
  return make_system_error(EIO, "cannot read back the first block of '{}'", checksums.get_path());
}

Status rewrite_checksum_blocks(const DataPaths& paths, const File& checksums, VolumeId volume_id,
                               std::uint32_t first_block_index, std::uint32_t page_count,
                               std::span<const PageVersion> versions) {
  PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths));
  if (manifest.instance.get_format_version() < kFileVersionFormatVersion || page_count == 0)
    return write_checksum_blocks(checksums, volume_id, first_block_index, page_count, versions);

  const AlignedBuffer first_block(kBlockSizeBytes);
  if (first_block_index == 0) {
    ChecksumBlock first_versions{};
    const std::size_t version_count = std::min(versions.size(), first_versions.size());
    std::copy_n(versions.begin(), version_count, first_versions.begin());
    encode_checksum_block(volume_id, first_block_index++, first_versions, first_block.get_bytes());
    versions = versions.subspan(version_count);
  } else {
    PAGEPOOL_TRY(checksums.read_at(0, first_block.get_bytes()));
  }
  if (first_block_index * kBlockSizeBytes < get_checksum_file_size(page_count)) {
    PAGEPOOL_TRY(
        write_checksum_blocks(checksums, volume_id, first_block_index, page_count, versions));
  }
  const std::uint32_t index = get_volume_index(volume_id);
  PAGEPOOL_ASSIGN(const auto stored_versions, read_file_versions(paths, index, index + 1));
  PAGEPOOL_ASSIGN(std::uint64_t version, check_file_version(checksums, volume_id, 0));
  version = std::max(version, stored_versions.front()) + 1;
  encode_file_version(volume_id, version, first_block.get_bytes());
  PAGEPOOL_TRY(write_durably(checksums, 0, first_block.get_bytes()));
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
                              min_version](std::span<const std::byte> block) {
      if (!check_file_version(*file, volume.id, min_version, block))
        outdated_volumes.push_back(volume);
      return Status();
    };
    const auto read_unless_empty = [file](std::span<std::byte> block) -> Status {
      std::ranges::fill(block, std::byte{0});
      const Status status = file->read_at(0, block);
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
  return make_error(ErrorCode::kCorruption,
                    "'{}' is an older copy, so any page of volume '{}' could be stale; put that "
                    "volume's current files back, restore a backup, or run 'pagepool salvage'",
                    paths.get_checksums_path(volume.id), volume.name.get_text());
}

}  // namespace pagepool
