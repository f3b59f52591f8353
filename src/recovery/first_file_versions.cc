#include "recovery/first_file_versions.h"

#include "base/log.h"
#include "pool/page_table.h"
#include "storage/file_version.h"
#include "storage/manifest.h"
#include "storage/reserve_file.h"
#include "storage/volume_files.h"

namespace pagepool {
namespace {

Result<std::uint64_t> write_first_version(const DataPaths& paths, const PageTable& page_table,
                                          VolumeId volume_id) {
  PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths, volume_id));
  const AlignedBuffer block(kBlockSizeBytes);
  PAGEPOOL_TRY(files.checksums.read_at(0, block.get_bytes()));
  // One bad read must not destroy a record, so it stays damaged only if both reads say so.
  ChecksumBlock versions = decode_checksum_block(volume_id, 0, block.get_bytes());
  for (std::uint32_t page_number = 0; page_number < kChecksumsPerBlock; ++page_number) {
    const PageVersion version = page_table.load_version({volume_id, page_number});
    if (version.lsn != kDamagedLsn) versions[page_number] = version;
  }
  encode_checksum_block(volume_id, 0, versions, block.get_bytes());
  return raise_file_version(files.checksums, volume_id, /*min_version=*/0, block.get_bytes());
}

// Returns the durable version. The file was closed after its write, so a sync may miss an error.
Result<std::uint64_t> sync_first_version(const DataPaths& paths, VolumeId volume_id) {
  PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths, volume_id));
  PAGEPOOL_TRY(files.checksums.sync_data());
  return check_file_version(files.checksums, volume_id, /*min_version=*/1);
}

Status store_versions_in_manifest(const DataPaths& paths, const FileVersions& versions) {
  PAGEPOOL_ASSIGN(const bool is_stored, persist_file_versions(paths, versions));
  if (is_stored) return {};
  return make_system_error(ENOSPC, "cannot write '{}'", paths.get_manifest_path());
}

}  // namespace

// All writes come first, so that one commit of the file system's journal covers them.
void store_first_file_versions(const DataPaths& paths, const SharedState& shared) {
  std::optional<Error> error;
  const auto check_result = [&error](const auto& result) {
    if (!result) error = result.error();
    return static_cast<bool>(result);
  };
  std::vector<VolumeId> written_ids;
  for (const VolumeSlot& slot : shared.get_used_volumes()) {
    const VolumeStatus volume = slot.status.load();
    if (volume.id == 0 || volume.page_count == 0 || slot.file_version.load() != 0) continue;
    if (check_result(write_first_version(paths, PageTable(shared), volume.id)))
      written_ids.push_back(volume.id);
  }
  FileVersions versions;
  for (const VolumeId volume_id : written_ids) {
    const Result<std::uint64_t> version = sync_first_version(paths, volume_id);
    if (!check_result(version)) continue;
    shared.volumes[get_volume_index(volume_id)].file_version.store(*version);
    versions[get_volume_index(volume_id)] = *version;
  }
  check_result(
      run_with_reserve(paths, [&] { return store_versions_in_manifest(paths, versions); }));
  if (error) {
    log_warning(
        "cannot store a first file version, so an older copy of that volume is not detected "
        "until its next checkpoint or the next start: {}",
        error->message);
  } else if (!versions.empty()) {
    log_info("stored the first file versions: volume_count={}", versions.size());
  }
}

}  // namespace pagepool
