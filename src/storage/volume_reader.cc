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
                                 const std::function<Status(const PageChunk&)>& visit_chunk) {
  PAGEPOOL_ASSIGN(const SharedFile file, open_for_direct_reads(paths_.get_pages_path(volume_id)));
  for (std::uint64_t first_page = 0; first_page < versions.size(); first_page += kPagesPerChunk) {
    PageChunk chunk{first_page,
                    std::min<std::uint32_t>(kPagesPerChunk, versions.size() - first_page)};
    const auto chunk_versions = versions.subspan(first_page, chunk.page_count);
    if (std::ranges::count(chunk_versions, kUnwrittenLsn, &PageVersion::lsn) < chunk.page_count) {
      PAGEPOOL_TRY(read_chunk(*file, chunk_versions, chunk));
    }
    PAGEPOOL_TRY(visit_chunk(chunk));
  }
  return {};
}

Status VolumeReader::read_chunk(const File& file, std::span<const PageVersion> versions,
                                PageChunk& chunk) {
  const std::uint32_t page_size_bytes = ring_.instance.page_size_bytes;
  const std::span<std::byte> bytes = buffer_.get_bytes().first(versions.size() * page_size_bytes);
  std::vector<bool> is_readable =
      read_stored_pages(file, page_size_bytes, chunk.first_page_number, bytes);
  for (std::size_t index = 0; index < versions.size(); ++index) {
    if (versions[index].lsn < tail_lsn_) continue;
    is_readable[index] = true;
    pipeline_.enqueue_read(
        ring_.file, ring_.get_offset_bytes(versions[index].lsn), page_size_bytes,
        [page = &bytes[index * page_size_bytes]](std::span<const std::byte> image) {
          std::ranges::copy(image, page);
          return Status();
        });
  }
  PAGEPOOL_TRY(pipeline_.wait_until_idle());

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
