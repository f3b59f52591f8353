#include "recovery/checksum_upgrade.h"

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "base/log.h"
#include "pool/page_table.h"
#include "storage/checksum_file.h"
#include "storage/repeated_reads.h"
#include "storage/volume_files.h"
#include "storage/volume_reader.h"

namespace pagepool {
namespace {

using UpgradedChecksums = std::map<std::uint32_t, std::uint32_t>;  // By page number.

// The old checksum cannot reveal a misdirected read, so two consecutive reads must agree.
Result<UpgradedChecksums> compute_new_checksums(VolumeReader& reader, VolumeId volume_id,
                                                std::uint64_t first_page_number,
                                                std::span<const PageVersion> versions) {
  std::optional<UpgradedChecksums> previous;
  for (std::uint32_t count = 0; count < kReadAttemptCount; ++count) {
    UpgradedChecksums checksums;
    const auto add_checksums = [&](const PageChunk& chunk) {
      const std::size_t page_size_bytes = chunk.bytes.size() / chunk.page_count;
      for (std::uint32_t index = 0; index < chunk.page_count; ++index) {
        const auto page_number = static_cast<std::uint32_t>(chunk.first_page_number + index);
        if (versions[page_number - first_page_number].checksum == kCrc32cResidue &&
            !std::ranges::binary_search(chunk.damaged_page_numbers, page_number)) {
          checksums[page_number] =
              compute_page_checksum(chunk.bytes.subspan(index * page_size_bytes, page_size_bytes));
        }
      }
      return Status();
    };
    PAGEPOOL_TRY(reader.read_volume(volume_id, versions, add_checksums, first_page_number));
    if (checksums == previous) return checksums;
    previous = std::move(checksums);
  }
  return make_system_error(EIO, "each read of volume_id={} from page_number={} returns other bytes",
                           volume_id, first_page_number);
}

// The pages of `new_checksums` are in one block of `checksums`.
Status upgrade_checksum_block(VolumeId volume_id, const UpgradedChecksums& new_checksums,
                              const File& checksums, PageTable& page_table) {
  if (new_checksums.empty()) return {};
  const std::uint64_t offset_bytes =
      new_checksums.begin()->first / kChecksumsPerBlock * kBlockSizeBytes;
  const AlignedBuffer block(kBlockSizeBytes);
  PAGEPOOL_TRY(read_until_confirmed(checksums, offset_bytes, block.get_bytes()));
  for (const auto& [page_number, checksum] : new_checksums) {
    const PageKey key{volume_id, page_number};
    const PageVersion version = page_table.load_version(key);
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
    PAGEPOOL_ASSIGN(const auto new_checksums,
                    compute_new_checksums(reader, volume.id, first_number, versions));
    PAGEPOOL_TRY(upgrade_checksum_block(volume.id, new_checksums, files->checksums, page_table));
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
