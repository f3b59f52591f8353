#include "storage/volume_reader.h"

#include <algorithm>

#include "base/checksum.h"

namespace pagepool {

std::vector<bool> read_stored_pages(const File& file, std::uint32_t page_size_bytes,
                                    std::uint64_t first_page_number, std::span<std::byte> buffer) {
  std::vector<bool> is_readable(buffer.size() / page_size_bytes, true);
  if (file.read_at(first_page_number * page_size_bytes, buffer)) return is_readable;
  for (std::size_t index = 0; index < is_readable.size(); ++index) {
    const std::span<std::byte> page = buffer.subspan(index * page_size_bytes, page_size_bytes);
    is_readable[index] =
        file.read_at((first_page_number + index) * page_size_bytes, page).has_value();
  }
  return is_readable;
}

Result<VolumeReader> VolumeReader::create(const DataPaths& paths, const Manifest& manifest) {
  VolumeReader reader;
  reader.paths_ = paths;
  reader.ring_.instance = manifest.instance;
  if (!paths.log_directory.empty()) {
    PAGEPOOL_ASSIGN(reader.ring_.file, open_for_direct_reads(paths.get_log_path()));
  }
  reader.tail_lsn_ = manifest.tail_lsn;
  PAGEPOOL_ASSIGN(reader.pipeline_, IoPipeline::create());
  reader.buffer_ = allocate_huge_buffer(kPagesPerChunk * manifest.instance.page_size_bytes);
  return reader;
}

Status VolumeReader::read_volume(VolumeId volume_id, std::span<const PageVersion> versions,
                                 const ChunkVisitor& visit_chunk, std::uint64_t first_page_number) {
  PAGEPOOL_ASSIGN(const SharedFile file, open_for_direct_reads(paths_.get_pages_path(volume_id)));
  return read_chunks(file.get(), versions, visit_chunk, first_page_number);
}

Status VolumeReader::read_chunks(const File* file, std::span<const PageVersion> versions,
                                 const ChunkVisitor& visit_chunk, std::uint64_t first_page_number) {
  for (std::uint64_t index = 0; index < versions.size(); index += kPagesPerChunk) {
    PageChunk chunk{first_page_number + index,
                    std::min<std::uint32_t>(kPagesPerChunk, versions.size() - index)};
    const auto chunk_versions = versions.subspan(index, chunk.page_count);
    if (std::ranges::count(chunk_versions, kUnwrittenLsn, &PageVersion::lsn) < chunk.page_count) {
      PAGEPOOL_TRY(read_chunk(file, chunk_versions, chunk));
    }
    PAGEPOOL_TRY(visit_chunk(chunk));
  }
  return {};
}

Status VolumeReader::read_log_images(std::span<const PageVersion> versions,
                                     std::span<std::byte> bytes, std::vector<bool>& is_readable) {
  const std::uint32_t page_size_bytes = ring_.instance.page_size_bytes;
  const auto visit_images = [&](auto visit_image) {
    for (std::size_t index = 0; index < versions.size(); ++index) {
      if (versions[index].lsn < tail_lsn_) continue;
      is_readable[index] = visit_image(ring_.get_offset_bytes(versions[index].lsn),
                                       bytes.subspan(index * page_size_bytes, page_size_bytes));
    }
  };
  visit_images([&](std::uint64_t offset_bytes, std::span<std::byte> page) {
    pipeline_.enqueue_read(ring_.file, offset_bytes, page.size(),
                           [page](std::span<const std::byte> image) {
                             std::ranges::copy(image, page.begin());
                             return Status();
                           });
    return true;
  });
  Status status = pipeline_.wait_until_idle();
  if (status ||
      (status.error().code != ErrorCode::kIo && status.error().code != ErrorCode::kCorruption))
    return status;
  // An unreadable sector damages only the page that it belongs to.
  { const IoPipeline failed_pipeline = std::move(pipeline_); }  // Waits for its transfers.
  PAGEPOOL_ASSIGN(pipeline_, IoPipeline::create());
  visit_images([&](std::uint64_t offset_bytes, std::span<std::byte> page) {
    return ring_.file->read_at(offset_bytes, page).has_value();
  });
  return {};
}

Status VolumeReader::read_chunk(const File* file, std::span<const PageVersion> versions,
                                PageChunk& chunk) {
  const std::uint32_t page_size_bytes = ring_.instance.page_size_bytes;
  const std::span<std::byte> bytes = buffer_.get_bytes().first(versions.size() * page_size_bytes);
  std::vector<bool> is_readable =
      file == nullptr ? std::vector<bool>(versions.size())
                      : read_stored_pages(*file, page_size_bytes, chunk.first_page_number, bytes);
  PAGEPOOL_TRY(read_log_images(versions, bytes, is_readable));

  for (std::size_t index = 0; index < versions.size(); ++index) {
    const std::span<std::byte> page = bytes.subspan(index * page_size_bytes, page_size_bytes);
    const auto [lsn, checksum] = versions[index];
    const bool is_damaged = lsn != kUnwrittenLsn && (lsn == kDamagedLsn || !is_readable[index] ||
                                                     compute_crc32c(page) != checksum);
    if (is_damaged) chunk.damaged_page_numbers.push_back(chunk.first_page_number + index);
    if (is_damaged || lsn == kUnwrittenLsn) std::memset(page.data(), 0, page.size());
  }
  chunk.bytes = bytes;
  return {};
}

}  // namespace pagepool
