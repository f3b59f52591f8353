#include "storage/checksum_loader.h"

#include <algorithm>

#include "base/log.h"
#include "storage/checksum_file.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kReadSizeBytes = 256 * kKiB;

class ChecksumLoader {
 public:
  ChecksumLoader(Lsn tail_lsn, VersionTable& table) : tail_lsn_(tail_lsn), table_(table) {}

  // `volume` must stay valid until the pipeline is idle.
  Status enqueue_volume(const DataPaths& paths, const CatalogEntry& volume, IoPipeline& pipeline) {
    PAGEPOOL_ASSIGN(const auto file, open_for_direct_reads(paths.get_checksums_path(volume.id)));
    PAGEPOOL_ASSIGN(const std::uint64_t file_size_bytes, file->get_size());
    const std::uint64_t end_bytes = std::min(round_down(file_size_bytes, kBlockSizeBytes),
                                             get_checksum_file_size(volume.page_count));
    for (std::uint64_t offset = 0; offset < end_bytes; offset += kReadSizeBytes) {
      pipeline.enqueue_read(
          file, offset, std::min(kReadSizeBytes, end_bytes - offset),
          [this, &volume, file, offset](std::span<const std::byte> blocks) {
            return load_blocks(volume, *file, offset / kBlockSizeBytes, blocks);
          },
          [file, offset](std::span<std::byte> blocks) {
            return read_or_zero_blocks(*file, offset, blocks);
          });
      PAGEPOOL_TRY(pipeline.wait_for_capacity());
    }
    for (std::uint64_t page_number = end_bytes / kBlockSizeBytes * kChecksumsPerBlock;
         page_number < volume.page_count; ++page_number) {
      PAGEPOOL_TRY(
          store_version({volume.id, static_cast<std::uint32_t>(page_number)}, {kDamagedLsn}));
    }
    return {};
  }

  Result<std::vector<VersionedPage>> finish_loading(bool reports_damage) {
    for (const auto& [key, version] : misplaced_pages_) {
      const Lsn stored_lsn = table_.get_version(key).lsn;
      if (stored_lsn != kDamagedLsn && stored_lsn < version.lsn) {
        PAGEPOOL_TRY(store_version(key, version));
      }
    }
    if (reports_damage && damaged_page_count_ != 0) {
      log_warning(
          "the checksum records of {} pages are damaged; 'pagepool verify' names the "
          "pages that are unreadable",
          damaged_page_count_);
    }
    return std::move(logged_pages_);
  }

 private:
  template <typename Visitor>
  static Status visit_written_pages(const CatalogEntry& volume, std::uint32_t block_index,
                                    const ChecksumBlock& versions, Visitor visit_page) {
    std::uint32_t page_number = block_index * kChecksumsPerBlock;
    for (const PageVersion& version : versions) {
      if (page_number >= volume.page_count) break;
      if (version.lsn != kUnwrittenLsn) PAGEPOOL_TRY(visit_page({volume.id, page_number}, version));
      ++page_number;
    }
    return {};
  }

  Status load_blocks(const CatalogEntry& volume, const File& file, std::uint32_t block_index,
                     std::span<const std::byte> blocks) {
    for (; !blocks.empty(); blocks = blocks.subspan(kBlockSizeBytes)) {
      PAGEPOOL_TRY(load_block(volume, file, block_index++, blocks));
    }
    return {};
  }

  Status load_block(const CatalogEntry& volume, const File& file, std::uint32_t block_index,
                    std::span<const std::byte> block) {
    ChecksumBlock versions = decode_checksum_block(volume.id, block_index, block);
    reread_damaged_records(file, volume.id, block_index, versions);
    PAGEPOOL_TRY(visit_written_pages(
        volume, block_index, versions,
        [&](PageKey key, PageVersion version) { return store_version(key, version); }));
    // A write at the wrong offset also leaves valid but stale records at the intended offset.
    const std::uint32_t intended_index =
        identify_checksum_block(volume.id, block).value_or(block_index);
    if (intended_index == block_index) return {};
    return visit_written_pages(volume, intended_index,
                               decode_checksum_block(volume.id, intended_index, block),
                               [&](PageKey key, PageVersion version) {
                                 misplaced_pages_.push_back({key, version});
                                 return Status();
                               });
  }

  Status store_version(PageKey key, PageVersion version) {
    if (version.lsn == kDamagedLsn) {
      ++damaged_page_count_;
      version = kUnreadVersion;
    }
    if (version.lsn < tail_lsn_) return table_.set_version(key, version);
    logged_pages_.push_back({key, version});
    return {};
  }

  const Lsn tail_lsn_;
  VersionTable& table_;
  std::vector<VersionedPage> logged_pages_;
  std::vector<VersionedPage> misplaced_pages_;
  std::uint64_t damaged_page_count_ = 0;
};

}  // namespace

Result<std::vector<VersionedPage>> load_checksum_files(const DataPaths& paths,
                                                       std::span<const CatalogEntry> volumes,
                                                       Lsn tail_lsn, VersionTable& table,
                                                       IoPipeline& pipeline, bool reports_damage) {
  ChecksumLoader loader(tail_lsn, table);
  for (const CatalogEntry& volume : volumes) {
    if (volume.page_count != 0) PAGEPOOL_TRY(loader.enqueue_volume(paths, volume, pipeline));
  }
  PAGEPOOL_TRY(pipeline.wait_until_idle());
  return loader.finish_loading(reports_damage);
}

}  // namespace pagepool
