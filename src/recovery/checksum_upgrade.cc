#include "recovery/checksum_upgrade.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "pool/page_table.h"
#include "storage/checksum_file.h"
#include "storage/volume_files.h"
#include "storage/volume_reader.h"

namespace pagepool {
namespace {

Status upgrade_checksum_block(VolumeId volume_id, const PageChunk& chunk, const File& checksums,
                              PageTable& page_table) {
  const std::uint64_t offset_bytes = chunk.first_page_number / kChecksumsPerBlock * kBlockSizeBytes;
  const std::size_t page_size_bytes = chunk.bytes.size() / chunk.page_count;
  const AlignedBuffer block(kBlockSizeBytes);
  PAGEPOOL_TRY(checksums.read_at(offset_bytes, block.get_bytes()));
  for (std::uint32_t index = 0; index < chunk.page_count; ++index) {
    const PageKey key{volume_id, static_cast<std::uint32_t>(chunk.first_page_number + index)};
    const PageVersion version = page_table.load_version(key);
    if (version.checksum != kCrc32cResidue ||
        std::ranges::binary_search(chunk.damaged_page_numbers, key.page_number)) {
      continue;
    }
    const std::uint32_t checksum =
        compute_page_checksum(chunk.bytes.subspan(index * page_size_bytes, page_size_bytes));
    replace_page_checksum(key, version, checksum, block.get_bytes());
    PAGEPOOL_TRY(page_table.restore_version(key, {version.lsn, checksum}));
  }
  return checksums.write_at(offset_bytes, block.get_bytes());
}

Status upgrade_volume_checksums(const DataPaths& paths, VolumeStatus volume, VolumeReader& reader,
                                PageTable& page_table) {
  std::optional<LockedVolumeFiles> files;
  std::vector<PageVersion> versions;
  for (std::uint64_t first_number = 0; first_number < volume.page_count;
       first_number += kChecksumsPerBlock) {
    versions.resize(std::min<std::uint64_t>(kChecksumsPerBlock, volume.page_count - first_number));
    for (std::uint32_t index = 0; index < versions.size(); ++index)
      versions[index] =
          page_table.load_version({volume.id, static_cast<std::uint32_t>(first_number + index)});
    if (std::ranges::count(versions, kCrc32cResidue, &PageVersion::checksum) == 0) continue;
    if (!files) {
      PAGEPOOL_ASSIGN(files, LockedVolumeFiles::open(paths, volume.id));
    }
    const auto upgrade_block = [&](const PageChunk& chunk) {
      return upgrade_checksum_block(volume.id, chunk, files->checksums, page_table);
    };
    PAGEPOOL_TRY(reader.read_volume(volume.id, versions, upgrade_block, first_number));
  }
  return files ? files->checksums.sync_data() : Status();
}

Status try_upgrade_page_checksums(const DataPaths& paths, const SharedState& shared,
                                  const std::set<VolumeId>& volume_ids) {
  PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths));
  PAGEPOOL_ASSIGN(VolumeReader reader, VolumeReader::create(paths, manifest));
  PageTable page_table(shared);
  for (const VolumeId volume_id : volume_ids) {
    const VolumeStatus volume = shared.volumes[get_volume_index(volume_id)].status.load();
    PAGEPOOL_TRY(upgrade_volume_checksums(paths, volume, reader, page_table));
  }
  return {};
}

}  // namespace

void upgrade_page_checksums(const DataPaths& paths, const SharedState& shared,
                            const std::set<VolumeId>& volume_ids) {
  if (volume_ids.empty()) return;
  if (const Status status = try_upgrade_page_checksums(paths, shared, volume_ids); !status) {
    log_warning(
        "cannot upgrade the checksums of pages that end in their own CRC32C, so their "
        "misplacement is not detected until the next start: {}",
        status.error().message);
  }
}

}  // namespace pagepool
