#include "storage/log_slots.h"

#include "storage/packed_header.h"

namespace pagepool {

Status retag_batches(std::span<std::byte> blocks, Lsn first_lsn, HeaderTag old_tag,
                     HeaderTag new_tag) {
  for (Lsn lsn = first_lsn; !blocks.empty();) {
    const std::optional<DecodedBatch> batch = packed_header::decode_blocks(blocks, old_tag);
    if (!batch || batch->header.lsn != lsn || batch->header.next_lsn <= lsn ||
        batch->header.next_lsn - lsn > blocks.size() / kBlockSizeBytes) {
      return make_error(ErrorCode::kCorruption, "the batch header at lsn={} is damaged", lsn);
    }
    packed_header::store_tag(new_tag.value, blocks);
    blocks = blocks.subspan((batch->header.next_lsn - lsn) * kBlockSizeBytes);
    lsn = batch->header.next_lsn;
  }
  return {};
}

Result<std::vector<LogWriterLock>> list_log_writer_locks(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(SharedFile file, open_for_direct_reads(paths.get_log_segments_path()));
  std::vector<LogWriterLock> locks;
  for (std::uint32_t file_index = 0;; ++file_index) {
    for (std::uint32_t offset = 0; offset < kLogWriterLockCount; ++offset) {
      const std::uint32_t lock_index = kFirstLogWriterLockIndex + offset;
      PAGEPOOL_ASSIGN(const bool is_locked, file->is_locked_by_others(lock_index));
      if (is_locked) locks.push_back({file, lock_index});
    }
    Result<SharedFile> next_file = open_for_direct_reads(paths.get_store_path(file_index));
    if (!next_file && next_file.error().code == ErrorCode::kNotFound) return locks;
    PAGEPOOL_ASSIGN(file, std::move(next_file));
  }
}

}  // namespace pagepool
