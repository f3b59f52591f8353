#include "storage/segment_files.h"

#include <algorithm>

#include "platform/aligned_buffer.h"
#include "platform/file_extents.h"
#include "storage/durable_file.h"

namespace pagepool {
namespace {

// Other users read the files through the directory's descriptor; see DataPaths.
constexpr unsigned kSegmentFileMode = 0644;

Status lock_segment(const File& file, SegmentNumber segment) {
  PAGEPOOL_ASSIGN(const bool has_lock, file.try_lock(File::LockMode::kShared, segment));
  if (has_lock) return {};
  return make_system_error(EBUSY, "cannot lock segment={} of '{}'", segment, file.get_path());
}

}  // namespace

std::string SegmentFiles::get_path(SegmentId segment) const {
  return segment.is_in_log_file
             ? paths_.get_log_segments_path()
             : paths_.get_store_path(segment.number / geometry_.file_segment_count);
}

std::uint64_t SegmentFiles::get_offset_bytes(SegmentId segment) const {
  const StoreAddress address = geometry_.get_address(segment.number);
  return segment.is_in_log_file ? address : geometry_.get_file_offset_bytes(address);
}

Result<std::shared_ptr<const File>> SegmentFiles::open_for_reads(SegmentId segment) {
  const std::int64_t file_index = segment.number / geometry_.file_segment_count;
  std::shared_ptr<const File>& reader = readers_[segment.is_in_log_file ? -1 : file_index];
  if (!reader) {
    PAGEPOOL_ASSIGN(File file, File::open_path(get_path(segment), O_RDONLY | O_DIRECT));
    reader = std::make_shared<const File>(std::move(file));
  }
  return reader;
}

Result<File> SegmentFiles::open_for_writes(SegmentId segment) const {
  PAGEPOOL_ASSIGN(File file, File::open_path(get_path(segment), O_RDWR | O_DIRECT));
  PAGEPOOL_TRY(lock_segment(file, segment.number));
  return file;
}

Result<bool> SegmentFiles::is_locked(SegmentId segment) {
  PAGEPOOL_ASSIGN(const std::shared_ptr<const File> file, open_for_reads(segment));
  return file->is_locked_by_others(segment.number);
}

template <typename Visit>
Status SegmentFiles::visit_files(SegmentRange range, const Visit& visit) const {
  while (range.first < range.end) {
    const auto end = static_cast<SegmentNumber>(std::min<std::uint64_t>(
        range.end, round_up(range.first + std::uint64_t{1}, geometry_.file_segment_count)));
    PAGEPOOL_TRY(visit(SegmentRange{range.first, end},
                       FileRange{get_offset_bytes({range.first}),
                                 (end - range.first) * geometry_.get_segment_size_bytes()}));
    range.first = end;
  }
  return {};
}

Status SegmentFiles::allocate_segments(SegmentRange range) const {
  return visit_files(range, [this](SegmentRange part, FileRange bytes) -> Status {
    const std::string path = get_path({part.first});
    PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR | O_CREAT, kSegmentFileMode));
    PAGEPOOL_TRY(allocate_divisible_range(file, bytes, geometry_.get_segment_size_bytes()));
    PAGEPOOL_TRY(file.sync_data());
    // The file's creator may have been killed before this sync.
    return sync_directory(get_parent_directory(path));
  });
}

Status SegmentFiles::punch_segments(SegmentRange range) const {
  return visit_files(range, [this](SegmentRange part, FileRange bytes) -> Status {
    PAGEPOOL_ASSIGN(const File file, open_for_writes({part.first}));
    for (SegmentNumber segment = part.first + 1; segment < part.end; ++segment)
      PAGEPOOL_TRY(lock_segment(file, segment));
    return file.deallocate_range(bytes.offset_bytes, bytes.size_bytes);
  });
}

Status SegmentFiles::zero_segment(SegmentId segment) const {
  PAGEPOOL_ASSIGN(const File file, open_for_writes(segment));
  return write_zero_blocks(file, {get_offset_bytes(segment), geometry_.get_segment_size_bytes()});
}

Status SegmentFiles::write_and_verify(SegmentId segment, std::uint64_t offset_bytes,
                                      std::span<const std::byte> blocks) const {
  PAGEPOOL_ASSIGN(const File file, open_for_writes(segment));
  return pagepool::write_and_verify(file, get_offset_bytes(segment) + offset_bytes, blocks);
}

Status write_zero_blocks(const File& file, FileRange range) {
  const AlignedBuffer zeros(std::min(kMiB, range.size_bytes));
  std::ranges::fill(zeros.get_bytes(), std::byte{0});
  for (std::uint64_t offset_bytes = range.offset_bytes; offset_bytes < range.get_end_bytes();
       offset_bytes += kMiB) {
    const std::uint64_t size_bytes = std::min(kMiB, range.get_end_bytes() - offset_bytes);
    PAGEPOOL_TRY(file.write_at(offset_bytes, zeros.get_bytes().first(size_bytes)));
  }
  return file.sync_data();
}

}  // namespace pagepool
