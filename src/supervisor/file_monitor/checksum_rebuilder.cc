#include "supervisor/file_monitor/checksum_rebuilder.h"

#include <algorithm>

#include "checkpoint/checksum_snapshot.h"
#include "storage/durable_file.h"
#include "storage/file_copy.h"
#include "storage/volume_files.h"

namespace pagepool {

Status rebuild_checksum_file(const SharedState& shared, const DataPaths& paths, VolumeStatus volume,
                             const std::string& path) {
  // Excludes a checkpoint that still has the lost file open, and a deletion.
  PAGEPOOL_ASSIGN(const File pages, File::open_path(paths.get_pages_path(volume.id), O_RDWR));
  PAGEPOOL_TRY(wait_for_lock(pages, /*lock_index=*/0, std::chrono::seconds(1)));
  const PageTable page_table(shared);
  const VolumeSlot& slot = shared.volumes[get_volume_index(volume.id)];
  const auto encode_blocks = [&](std::uint64_t offset_bytes, std::span<std::byte> bytes) -> Status {
    for (std::uint32_t index = offset_bytes / kBlockSizeBytes; !bytes.empty(); ++index) {
      encode_checksum_block(volume.id, index, load_checksum_block(page_table, volume.id, index),
                            bytes);
      if (index < kVersionedBlockCount)
        encode_file_version(volume.id, slot.file_version.load(), bytes, index);
      bytes = bytes.subspan(kBlockSizeBytes);
    }
    if (slot.status.load() == volume) return {};
    return make_error(ErrorCode::kNotFound, "volume_id={} was resized or deleted", volume.id);
  };
  return install_file(path, get_checksum_file_size(volume.page_count), kVolumeFilePermissions,
                      encode_blocks);
}

}  // namespace pagepool
