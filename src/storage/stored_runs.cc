#include "storage/stored_runs.h"

#include <algorithm>

#include "base/checksum.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

Failure make_missing_run_error(const std::string& path, Lsn end_lsn) {
  return make_error(ErrorCode::kCorruption,
                    "'{}' lacks the checkpoint that ends at lsn={}, so any page could be stale; "
                    "put the file back, run 'pagepool salvage' or restore a backup",
                    path, end_lsn);
}

Result<SharedFile> open_spare_file(const std::string& path, Lsn tail_lsn) {
  Result<SharedFile> file = open_for_direct_reads(path);
  if (file || file.error().code != ErrorCode::kNotFound) return file;
  return make_missing_run_error(path, tail_lsn);
}

Result<RunIndex> read_run_index(const File& file, RunIndexLocation location, Lsn end_lsn,
                                std::uint32_t segment_page_count) {
  Failure failure = make_missing_run_error(file.get_path(), end_lsn);
  PAGEPOOL_ASSIGN(const std::uint64_t file_size_bytes, file.get_size());
  if (location.size_bytes > file_size_bytes) return failure;
  const AlignedBuffer buffer(location.size_bytes);
  for (std::uint32_t count = 0; count < 2 * kReadAttemptCount; ++count) {
    const std::uint32_t copy_offset = count % 2 * location.size_bytes;
    const Status status = file.read_at(location.offset_bytes + copy_offset, buffer.get_bytes());
    if (!status && status.error().code != ErrorCode::kCorruption) failure = Failure(status.error());
    if (!status || compute_crc32c(buffer.get_bytes()) != location.checksum) continue;
    std::optional<RunIndex> index = decode_run_index(buffer.get_bytes(), segment_page_count);
    if (index && index->end_lsn == end_lsn) return std::move(*index);
  }
  return failure;
}

std::span<const RunPage> skip_pages_before(std::span<const RunPage> pages, PageKey key) {
  return {std::partition_point(
              pages.begin(), pages.end(),
              [key](const RunPage& page) { return get_sweep_key(page.key) < get_sweep_key(key); }),
          pages.end()};
}

}  // namespace

Result<StoredRuns> StoredRuns::load(const DataPaths& paths, const Manifest& manifest) {
  StoredRuns runs(manifest);
  if (manifest.spare.run_count == 0) return runs;
  PAGEPOOL_TRY(runs.open_images(paths));
  PAGEPOOL_TRY(runs.load_indexes(paths));
  const std::uint64_t segment_count =
      std::min(manifest.spare.segment_capacity,
               runs.file_size_bytes_ / runs.page_size_bytes_ / manifest.spare.segment_page_count);
  for (const auto& [index, location] : runs.entries_) {
    if (!index.segments.empty() && std::ranges::max(index.segments) >= segment_count) {
      return make_missing_run_error(paths.get_spare_path(), index.end_lsn);
    }
  }
  return runs;
}

Result<StoredRuns> StoredRuns::load_remainder(const DataPaths& paths, const Manifest& manifest,
                                              bool allows_read_errors) {
  StoredRuns runs(manifest);
  if (manifest.spare.run_count == 0) return runs;
  for (const Status& status : {runs.open_images(paths), runs.load_indexes(paths)}) {
    if (status || status.error().code == ErrorCode::kCorruption) continue;
    if (status.error().code != ErrorCode::kIo) return Failure(status.error());
    if (allows_read_errors) continue;
    return make_error(ErrorCode::kIo,
                      "{}; repair the disk, or pass --allow-damaged-pages to give up the writes "
                      "in the runs that cannot be read",
                      status.error().message);
  }
  return runs;
}

Status StoredRuns::open_images(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(file_, open_spare_file(paths.get_spare_path(), first_lsn_));
  PAGEPOOL_ASSIGN(file_size_bytes_, file_->get_size());
  return {};
}

Status StoredRuns::load_indexes(const DataPaths& paths) {
  Status status = read_index_chain(paths);
  std::ranges::reverse(entries_);
  for (const Entry& entry : entries_) {
    for (const Truncation& truncation : entry.index.truncations)
      truncations_.add_truncation(truncation);
  }
  return status;
}

Status StoredRuns::read_index_chain(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const auto file, open_spare_file(paths.get_spare_index_path(), first_lsn_));
  for (RunIndexLocation location = record_.newest_index; entries_.size() < record_.run_count;
       location = entries_.back().index.previous_index) {
    PAGEPOOL_ASSIGN(RunIndex index,
                    read_run_index(*file, location, first_lsn_, record_.segment_page_count));
    first_lsn_ = index.first_lsn;
    entries_.push_back({std::move(index), location});
  }
  return {};
}

void StoredRuns::advance_sweep(const SpareRecord& record) {
  if (record.run_count == 0) entries_.clear();
  record_.sweep_position = record.sweep_position;
}

bool StoredRuns::is_effective(const Catalog& catalog, const RunIndex& index,
                              const RunPage& page) const {
  const Lsn lsn = index.get_version(page).lsn;
  return !is_merged(index, page.key) && catalog.contains_image(page.key, lsn) &&
         !truncations_.voids_image(page.key, lsn);
}

Status StoredRuns::apply_versions(const Catalog& catalog, VersionTable& table) const {
  for (const auto& [index, location] : entries_) {
    for (const std::vector<RunPage>* pages : {&index.images, &index.in_place_pages}) {
      for (const RunPage& page : *pages) {
        if (is_effective(catalog, index, page))
          PAGEPOOL_TRY(table.set_version(page.key, index.get_version(page)));
      }
    }
  }
  return {};
}

void StoredRuns::apply_versions(const Catalog& catalog, PageKey first_key,
                                std::span<PageVersion> versions) const {
  for (const auto& [index, location] : entries_) {
    for (const std::vector<RunPage>* pages : {&index.images, &index.in_place_pages}) {
      for (const RunPage& page : skip_pages_before(*pages, first_key)) {
        const std::uint32_t page_index = page.key.page_number - first_key.page_number;
        if (page.key.volume_id != first_key.volume_id || page_index >= versions.size()) break;
        if (is_effective(catalog, index, page)) versions[page_index] = index.get_version(page);
      }
    }
  }
}

std::optional<std::uint64_t> StoredRuns::find_image(PageKey key, Lsn lsn) const {
  if (entries_.empty() || lsn < entries_.front().index.first_lsn) return std::nullopt;
  const auto entry =
      std::partition_point(entries_.begin(), entries_.end(),
                           [lsn](const Entry& other) { return other.index.end_lsn <= lsn; });
  if (entry == entries_.end() || is_merged(entry->index, key)) return std::nullopt;
  const std::span<const RunPage> pages = skip_pages_before(entry->index.images, key);
  if (pages.empty() || pages.front().key != key) return std::nullopt;
  const std::uint64_t offset_bytes =
      get_image_offset(entry->index, entry->index.images.size() - pages.size());
  return offset_bytes < file_size_bytes_ ? std::optional(offset_bytes) : std::nullopt;
}

std::uint64_t StoredRuns::get_image_offset(const RunIndex& index, std::size_t image_index) const {
  const std::uint64_t page_count = record_.segment_page_count;
  return (index.segments[image_index / page_count] * page_count + image_index % page_count) *
         page_size_bytes_;
}

}  // namespace pagepool
