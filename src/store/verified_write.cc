#include "store/verified_write.h"

#include <cstring>
#include <set>

namespace pagepool {

void append_mirrored_writes(std::vector<StoreWrite>& writes, const StoreGeometry& geometry,
                            const StoreWrite& first_copy) {
  writes.push_back(first_copy);
  writes.push_back({first_copy.address + geometry.get_mirror_offset_bytes(), first_copy.buffer});
}

void VerifiedWrite::Progress::record_result(Status result) {
  --pending_count;
  if (!result && (status || is_overdue(result.error()))) status = std::move(result);
}

VerifiedWrite::VerifiedWrite(SegmentIo& io, TransferLimit& limit,
                             const std::vector<StoreWrite>& writes)
    : io_(io), limit_(limit) {
  for (const StoreWrite& write : writes) {
    const std::span<std::byte> bytes = write.buffer.bytes;
    for (std::size_t offset = 0; offset < bytes.size(); offset += ChunkPool::kChunkSizeBytes) {
      const std::size_t size_bytes = std::min(ChunkPool::kChunkSizeBytes, bytes.size() - offset);
      writes_.push_back(
          {write.address + offset, {bytes.subspan(offset, size_bytes), write.buffer.owner}});
    }
  }
}

std::optional<Status> VerifiedWrite::advance() {
  while (phase_ != Phase::kDone && progress_->status) {
    if (phase_ != Phase::kSync) {
      while (next_index_ < writes_.size() && progress_->status && limit_.can_start_transfer()) {
        StoreWrite& write = writes_[next_index_++];
        phase_ == Phase::kWrite ? start_write(write) : start_read_back(std::move(write));
      }
      if (next_index_ < writes_.size() && progress_->status) return std::nullopt;
    }
    if (progress_->pending_count != 0 || !progress_->status) break;
    phase_ = static_cast<Phase>(static_cast<int>(phase_) + 1);
    next_index_ = 0;
    if (phase_ == Phase::kSync) start_syncs();
  }
  if (progress_->pending_count != 0) return std::nullopt;
  files_.clear();
  return progress_->status;
}

void VerifiedWrite::start_write(const StoreWrite& write) {
  const StoreGeometry& geometry = io_.get_geometry();
  const SegmentId segment{geometry.get_segment(write.address)};
  SegmentIo::SharedFile& file = files_[segment.number];
  if (!file) {
    Result<File> opened = io_.get_files().open_for_writes(segment);
    if (!opened) {
      progress_->status = Failure(opened.error());
      return;
    }
    file = std::make_shared<const File>(std::move(*opened));
  }
  ++progress_->pending_count;
  io_.start_write(
      file, segment, geometry.get_segment_offset_bytes(write.address), write.buffer, limit_,
      [progress = progress_](Status result) { progress->record_result(std::move(result)); });
}

void VerifiedWrite::start_syncs() {
  std::set<std::string> synced_paths;
  for (const auto& [segment, file] : std::exchange(files_, {})) {
    if (!synced_paths.insert(file->get_path()).second) continue;
    ++progress_->pending_count;
    io_.start_sync(file, [progress = progress_](Status result) {
      progress->record_result(std::move(result));
    });
  }
}

void VerifiedWrite::start_read_back(StoreWrite write) {
  const StoreGeometry& geometry = io_.get_geometry();
  const SegmentId segment{geometry.get_segment(write.address)};
  const std::uint64_t offset_bytes = geometry.get_segment_offset_bytes(write.address);
  const TransferBuffer stored = io_.get_chunks().allocate_chunk(write.buffer.bytes.size());
  ++progress_->pending_count;
  io_.start_read(
      segment, offset_bytes, stored, limit_,
      [=, progress = progress_, written = std::move(write.buffer)](Status result) {
        if (result &&
            std::memcmp(stored.bytes.data(), written.bytes.data(), stored.bytes.size()) != 0) {
          result = make_system_error(EIO, "segment={} of the store lacks the write at offset {}",
                                     segment.number, offset_bytes);
        }
        progress->record_result(std::move(result));
      });
}

}  // namespace pagepool
