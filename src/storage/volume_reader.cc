#include "storage/volume_reader.h"

#include <algorithm>

#include "storage/repeated_reads.h"

namespace pagepool {

std::vector<bool> read_stored_pages(const File& file, std::uint32_t page_size_bytes,
                                    std::uint64_t first_page_number, std::span<std::byte> buffer) {
  std::vector<bool> is_readable(buffer.size() / page_size_bytes, true);
  if (file.read_at(first_page_number * page_size_bytes, buffer)) return is_readable;
  for (std::size_t index = 0; index < is_readable.size(); ++index) {
    const std::span<std::byte> page = buffer.subspan(index * page_size_bytes, page_size_bytes);
    is_readable[index] =
        read_with_retries(file, (first_page_number + index) * page_size_bytes, page).has_value();
  }
  return is_readable;
}

Status read_images(IoPipeline& pipeline, std::span<const ImageRead> reads,
                   std::span<std::byte> pages, std::vector<bool>& is_readable) {
  const std::size_t page_size_bytes = pages.size() / is_readable.size();
  for (const auto& [file, location, page_index] : reads) {
    is_readable[page_index] = true;
    pipeline.enqueue_read(
        file, location.get_blocks().offset_bytes, location.get_blocks().size_bytes,
        [location = location,
         page = &pages[page_index * page_size_bytes]](std::span<const std::byte> blocks) {
          copy_image(location, blocks, page);
          return Status();
        });
  }
  Status status = pipeline.wait_until_idle();
  if (status ||
      (status.error().code != ErrorCode::kIo && status.error().code != ErrorCode::kCorruption))
    return status;
  { const IoPipeline failed_pipeline = std::move(pipeline); }  // Waits for its transfers.
  PAGEPOOL_ASSIGN(pipeline, IoPipeline::create());
  for (const auto& [file, location, page_index] : reads) {
    const AlignedBuffer blocks(location.get_blocks().size_bytes);
    is_readable[page_index] =
        read_with_retries(*file, location.get_blocks().offset_bytes, blocks.get_bytes())
            .has_value();
    if (is_readable[page_index])
      copy_image(location, blocks.get_bytes(), &pages[page_index * page_size_bytes]);
  }
  return {};
}

Result<VolumeReader> VolumeReader::create(const DataPaths& paths, const Manifest& manifest) {
  PAGEPOOL_ASSIGN(StoredRuns runs, StoredRuns::load(paths, manifest));
  PAGEPOOL_ASSIGN(VolumeReader reader, create(paths, manifest, std::move(runs)));
  if (paths.log_directory.empty() || !reader.ring_.get_geometry().is_packed) return reader;
  PAGEPOOL_ASSIGN(const LogRing ring, LogRing::open_file(paths.get_log_path(), manifest.instance));
  PAGEPOOL_ASSIGN(const LogScan log, scan_log(ring, manifest.tail_lsn, reader.pipeline_));
  for (const auto& [header, checksum] : log.batches)
    reader.add_logged_pages(list_logged_pages(header, ring.instance.page_size_bytes));
  return reader;
}

Result<VolumeReader> VolumeReader::create(const DataPaths& paths, const Manifest& manifest,
                                          StoredRuns runs) {
  VolumeReader reader;
  reader.paths_ = paths;
  reader.ring_.instance = manifest.instance;
  if (!paths.log_directory.empty()) {
    PAGEPOOL_ASSIGN(reader.ring_.file, open_for_direct_reads(paths.get_log_path()));
  }
  reader.runs_ = std::move(runs);
  reader.tail_lsn_ = manifest.tail_lsn;
  PAGEPOOL_ASSIGN(reader.pipeline_, IoPipeline::create());
  reader.buffer_ = allocate_huge_buffer(kPagesPerChunk * manifest.instance.page_size_bytes);
  return reader;
}

void VolumeReader::add_logged_pages(std::span<const LoggedPage> pages) {
  if (!ring_.get_geometry().is_packed) return;
  for (const LoggedPage& page : pages) log_extents_[page.version.lsn] = page.extent;
}

Status VolumeReader::read_volume(VolumeId volume_id, std::span<const PageVersion> versions,
                                 const ChunkVisitor& visit_chunk, std::uint64_t first_page_number) {
  PAGEPOOL_ASSIGN(const SharedFile file, open_for_direct_reads(paths_.get_pages_path(volume_id)));
  return read_chunks(file.get(), volume_id, versions, visit_chunk, first_page_number);
}

Status VolumeReader::read_chunks(const File* file, VolumeId volume_id,
                                 std::span<const PageVersion> versions,
                                 const ChunkVisitor& visit_chunk, std::uint64_t first_page_number) {
  return visit_page_chunks(versions, first_page_number,
                           std::bind_front(&VolumeReader::read_chunk, this, file, volume_id),
                           visit_chunk);
}

Status visit_page_chunks(
    std::span<const PageVersion> versions, std::uint64_t first_page_number,
    const std::function<Status(std::span<const PageVersion>, PageChunk&)>& read_chunk,
    const std::function<Status(const PageChunk&)>& visit_chunk) {
  for (std::uint64_t index = 0; index < versions.size(); index += kPagesPerChunk) {
    PageChunk chunk{first_page_number + index,
                    std::min<std::uint32_t>(kPagesPerChunk, versions.size() - index)};
    const auto chunk_versions = versions.subspan(index, chunk.page_count);
    if (std::ranges::count(chunk_versions, kUnwrittenLsn, &PageVersion::lsn) < chunk.page_count) {
      PAGEPOOL_TRY(read_chunk(chunk_versions, chunk));
    }
    PAGEPOOL_TRY(visit_chunk(chunk));
  }
  return {};
}

Status VolumeReader::copy_images_to_volume(VolumeId volume_id,
                                           std::span<const PageVersion> versions,
                                           const File& pages) {
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create());
  const SharedFile borrowed_pages(SharedFile(), &pages);
  const std::uint64_t page_size_bytes = ring_.instance.page_size_bytes;
  for (std::uint32_t page_number = 0; page_number < versions.size(); ++page_number) {
    const PageVersion version = versions[page_number];
    const ImageLocation location =
        get_locator().locate_image({volume_id, page_number}, version.lsn);
    if (location.is_in_volume_file()) continue;
    const SharedFile& file = get_shared_file(location.source);
    pipeline.enqueue_read(
        file, location.get_blocks().offset_bytes, location.get_blocks().size_bytes,
        [&, page_number, version, location, file](std::span<const std::byte> blocks) {
          const std::span<std::byte> page = buffer_.get_bytes().first(page_size_bytes);
          copy_image(location, blocks, page.data());
          if (!decode_image(location, version, page) &&
              !reread_page(*file, location, version, page)) {
            std::ranges::fill(page, std::byte{0});
            copy_image(location, blocks, page.data());
          }
          pipeline.enqueue_write(borrowed_pages, page_number * page_size_bytes, page);
          return Status();
        });
    PAGEPOOL_TRY(pipeline.wait_for_capacity());
  }
  return pipeline.wait_until_idle();
}

Status VolumeReader::read_chunk(const File* file, VolumeId volume_id,
                                std::span<const PageVersion> versions, PageChunk& chunk) {
  const std::uint32_t page_size_bytes = ring_.instance.page_size_bytes;
  const std::span<std::byte> bytes = buffer_.get_bytes().first(versions.size() * page_size_bytes);
  std::vector<bool> is_readable =
      file == nullptr ? std::vector<bool>(versions.size())
                      : read_stored_pages(*file, page_size_bytes, chunk.first_page_number, bytes);
  std::vector<ImageLocation> locations(versions.size());
  std::vector<ImageRead> reads;
  for (std::size_t index = 0; index < versions.size(); ++index) {
    const PageKey key{volume_id, static_cast<std::uint32_t>(chunk.first_page_number + index)};
    const ImageLocation& location = locations[index] =
        get_locator().locate_image(key, versions[index].lsn);
    if (!location.is_in_volume_file())
      reads.push_back({get_shared_file(location.source), location, index});
  }
  PAGEPOOL_TRY(read_images(pipeline_, reads, bytes, is_readable));

  for (std::size_t index = 0; index < versions.size(); ++index) {
    const std::span<std::byte> page = bytes.subspan(index * page_size_bytes, page_size_bytes);
    const ImageLocation& location = locations[index];
    const Lsn lsn = versions[index].lsn;
    const auto try_reread = [&] {
      return reread_page(location.is_in_volume_file() ? *file : *get_shared_file(location.source),
                         location, versions[index], page);
    };
    const bool is_damaged =
        lsn != kUnwrittenLsn && (lsn == kDamagedLsn || !is_readable[index] ||
                                 (!decode_image(location, versions[index], page) && !try_reread()));
    if (is_damaged) chunk.damaged_page_numbers.push_back(chunk.first_page_number + index);
    if (is_damaged || lsn == kUnwrittenLsn) std::memset(page.data(), 0, page.size());
  }
  chunk.bytes = bytes;
  return {};
}

}  // namespace pagepool
