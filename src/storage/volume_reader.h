#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "storage/log_scanner.h"
#include "storage/stored_page_locator.h"

namespace pagepool {

// Pages per read in a sequential pass over a volume; a multiple of kChecksumsPerBlock.
inline constexpr std::uint32_t kPagesPerChunk = 1024;

// Reads consecutive pages of a pages file, and returns for each whether it was readable.
[[nodiscard]] std::vector<bool> read_stored_pages(const File& file, std::uint32_t page_size_bytes,
                                                  std::uint64_t first_page_number,
                                                  std::span<std::byte> buffer);

// One page that is not read from its volume file.
struct ImageRead {
  SharedFile file;
  ImageLocation location;
  std::size_t page_index = 0;  // In the destination.
};

// Reads each image into its page of `pages`, without decoding it, and sets its element of
// `is_readable`. An unreadable sector affects only its own page.
Status read_images(IoPipeline& pipeline, std::span<const ImageRead> reads,
                   std::span<std::byte> pages, std::vector<bool>& is_readable);

struct PageChunk {
  std::uint64_t first_page_number = 0;
  std::uint32_t page_count = 0;
  std::span<const std::byte> bytes;  // Aligned for O_DIRECT. Empty if all pages are unwritten.
  std::vector<std::uint32_t> damaged_page_numbers;  // Their bytes are zeros.
};

// Divides `versions`, which start at `first_page_number`, into chunks. Calls `read_chunk` for each
// one that has a written page, and then `visit_chunk` in any case.
Status visit_page_chunks(
    std::span<const PageVersion> versions, std::uint64_t first_page_number,
    const std::function<Status(std::span<const PageVersion>, PageChunk&)>& read_chunk,
    const std::function<Status(const PageChunk&)>& visit_chunk);

// Reads and verifies the newest version of every page of a stopped instance or a backup.
class VolumeReader {
 public:
  // Versions at or above manifest.tail_lsn come from the log. A backup has none, and its
  // paths.log_directory is empty.
  static Result<VolumeReader> create(const DataPaths& paths, const Manifest& manifest);
  // The caller then supplies the log's pages.
  static Result<VolumeReader> create(const DataPaths& paths, const Manifest& manifest,
                                     StoredRuns runs);
  void add_logged_pages(std::span<const LoggedPage> pages);

  using ChunkVisitor = std::function<Status(const PageChunk&)>;

  // Calls `visit_chunk` in page order. `versions` has one element per page from
  // `first_page_number`.
  Status read_volume(VolumeId volume_id, std::span<const PageVersion> versions,
                     const ChunkVisitor& visit_chunk, std::uint64_t first_page_number = 0);
  // The same for `versions` that are all unwritten or in the log. It needs no volume file.
  Status read_logged_pages(std::span<const PageVersion> versions, const ChunkVisitor& visit_chunk,
                           std::uint64_t first_page_number = 0) {
    return read_chunks(nullptr, /*volume_id=*/0, versions, visit_chunk, first_page_number);
  }

  // Writes the `versions` that are in the log or in a run to `pages`, without a sync. A corrupt
  // image is copied as it is, so that its page still fails its checksum.
  Status copy_images_to_volume(VolumeId volume_id, std::span<const PageVersion> versions,
                               const File& pages);

  [[nodiscard]] const StoredRuns& get_runs() const { return runs_; }

 private:
  Status read_chunks(const File* file, VolumeId volume_id, std::span<const PageVersion> versions,
                     const ChunkVisitor& visit_chunk, std::uint64_t first_page_number);
  Status read_chunk(const File* file, VolumeId volume_id, std::span<const PageVersion> versions,
                    PageChunk& chunk);
  [[nodiscard]] StoredPageLocator get_locator() const {
    return {ring_.instance, tail_lsn_, runs_, &log_extents_};
  }
  // For a location that is not in a volume file.
  [[nodiscard]] const SharedFile& get_shared_file(ImageSource source) const {
    return source == ImageSource::kLog ? ring_.file : runs_.get_file();
  }

  DataPaths paths_;
  LogRing ring_;
  StoredRuns runs_;
  LogExtents log_extents_;  // Empty unless the log is packed.
  Lsn tail_lsn_ = 0;
  IoPipeline pipeline_;
  AlignedBuffer buffer_;
};

}  // namespace pagepool
