#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "storage/log_scanner.h"

namespace pagepool {

// Pages per read in a sequential pass over a volume; a multiple of kChecksumsPerBlock.
inline constexpr std::uint32_t kPagesPerChunk = 1024;

// Reads consecutive pages of a pages file, and returns for each whether it was readable.
[[nodiscard]] std::vector<bool> read_stored_pages(const File& file, std::uint32_t page_size_bytes,
                                                  std::uint64_t first_page_number,
                                                  std::span<std::byte> buffer);

struct PageChunk {
  std::uint64_t first_page_number = 0;
  std::uint32_t page_count = 0;
  std::span<const std::byte> bytes;  // Aligned for O_DIRECT. Empty if all pages are unwritten.
  std::vector<std::uint32_t> damaged_page_numbers;  // Their bytes are zeros.
};

// Reads and verifies the newest version of every page of a stopped instance or a backup.
class VolumeReader {
 public:
  // Versions at or above manifest.tail_lsn come from the log. A backup has none, and its
  // paths.log_directory is empty.
  static Result<VolumeReader> create(const DataPaths& paths, const Manifest& manifest);

  using ChunkVisitor = std::function<Status(const PageChunk&)>;

  // Calls `visit_chunk` in page order. `versions` has one element per page from
  // `first_page_number`.
  Status read_volume(VolumeId volume_id, std::span<const PageVersion> versions,
                     const ChunkVisitor& visit_chunk, std::uint64_t first_page_number = 0);
  // The same for `versions` that are all unwritten or in the log. It needs no volume file.
  Status read_logged_pages(std::span<const PageVersion> versions, const ChunkVisitor& visit_chunk) {
    return read_chunks(nullptr, versions, visit_chunk, 0);
  }

 private:
  Status read_chunks(const File* file, std::span<const PageVersion> versions,
                     const ChunkVisitor& visit_chunk, std::uint64_t first_page_number);
  Status read_chunk(const File* file, std::span<const PageVersion> versions, PageChunk& chunk);
  Status read_log_images(std::span<const PageVersion> versions, std::span<std::byte> bytes,
                         std::vector<bool>& is_readable);

  DataPaths paths_;
  LogRing ring_;
  Lsn tail_lsn_ = 0;
  IoPipeline pipeline_;
  AlignedBuffer buffer_;
};

}  // namespace pagepool
