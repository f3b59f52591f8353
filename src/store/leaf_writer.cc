#include "store/leaf_writer.h"

#include "base/failpoint.h"
#include "storage/encoding.h"

namespace pagepool {
namespace {

constexpr std::size_t kChunkLeafCount = ChunkPool::kChunkSizeBytes / kLeafSizeBytes;

}  // namespace

Status reserve_map_segments(SegmentAllocator& segments, std::size_t segment_count,
                            std::vector<SegmentNumber>& reserved) {
  const auto allocate_segments = [&] {
    while (reserved.size() < segment_count) {
      const std::optional<SegmentNumber> segment = segments.allocate_segment(SpaceUser::kMap);
      if (!segment) return false;
      reserved.push_back(*segment);
    }
    return true;
  };
  const std::vector<SegmentNumber> failed_segments = std::exchange(reserved, {});
  allocate_segments();
  for (const SegmentNumber segment : failed_segments) segments.release_segment(segment);
  if (allocate_segments()) return {};
  return make_system_error(ENOSPC, "the store's map needs {} free segments", segment_count);
}

void LeafWriter::add_leaf(const Leaf& leaf) {
  if (images_.empty() ||
      images_.back().entries.size() == count_leaves_per_segment(context_.get_geometry()))
    images_.emplace_back();
  Image& image = images_.back();
  const std::size_t index = image.entries.size();
  if (index % kChunkLeafCount == 0)
    image.chunks.push_back(context_.io.get_chunks().allocate_chunk(0));
  std::span<std::byte>& bytes = image.chunks.back().bytes;
  bytes = {bytes.data(), bytes.size() + kLeafSizeBytes};
  store_record(leaf, bytes.last(kLeafSizeBytes));
  image.entries.push_back({leaf.first_key, index * kLeafSizeBytes, leaf.compute_checksum()});
}

Status LeafWriter::advance() {
  while (images_.size() > (is_input_finished_ ? 0 : 1)) {
    if (!write_) PAGEPOOL_TRY(start_write());
    const std::optional<Status> outcome = write_->advance();
    if (!outcome) break;
    write_.reset();
    PAGEPOOL_TRY(*outcome);
    PAGEPOOL_FAILPOINT("write_back.after_leaves");
    for (DirectoryEntry entry : images_.front().entries) {
      entry.address =
          context_.get_geometry().get_address(reserved_segments_.front(), entry.address);
      entries_.push_back(entry);
    }
    segments_.push_back(reserved_segments_.front());
    reserved_segments_.clear();
    images_.pop_front();
  }
  return {};
}

Status LeafWriter::start_write() {
  PAGEPOOL_TRY(reserve_map_segments(context_.segments, 1, reserved_segments_));
  std::vector<StoreWrite> writes;
  StoreAddress address = context_.get_geometry().get_address(reserved_segments_.front());
  for (const TransferBuffer& chunk : images_.front().chunks) {
    writes.push_back({address, chunk});
    address += chunk.bytes.size();
  }
  write_.emplace(context_.io, limit_, writes);
  return {};
}

}  // namespace pagepool
