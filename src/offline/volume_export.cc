#include "offline/volume_export.h"

#include <algorithm>
#include <filesystem>

#include "offline/offline_reader.h"
#include "storage/durable_file.h"

namespace pagepool {
namespace {

Status write_chunk(const ExportOptions& options, const PageChunk& chunk,
                   std::uint64_t page_size_bytes, const File& output) {
  if (!chunk.damaged_page_numbers.empty() && !options.allow_damaged_pages) {
    return make_error(ErrorCode::kCorruption,
                      "cannot export volume '{}': page {} is damaged; rewrite it, or pass "
                      "--allow-damaged-pages to export damaged pages as zeros",
                      options.volume_name, chunk.damaged_page_numbers.front());
  }
  const std::uint64_t offset_bytes = chunk.first_page_number * page_size_bytes;
  const std::uint64_t end_bytes = offset_bytes + chunk.bytes.size();
  const std::uint64_t limit_bytes =
      std::clamp(options.size_bytes.value_or(end_bytes), offset_bytes, end_bytes);
  if (std::ranges::any_of(chunk.bytes.last(end_bytes - limit_bytes),
                          [](std::byte value) { return value != std::byte{0}; })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot export volume '{}' with --size {}: it has data after that offset",
                      options.volume_name, options.size_bytes.value_or(0));
  }
  return output.write_at(offset_bytes, chunk.bytes.first(limit_bytes - offset_bytes));
}

Status write_volume(const ExportOptions& options, OfflineReader& reader, const CatalogEntry& volume,
                    const File& output) {
  const std::uint64_t volume_size_bytes = volume.page_count * reader.get_page_size();
  const std::uint64_t size_bytes = options.size_bytes.value_or(volume_size_bytes);
  if (size_bytes > volume_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot export volume '{}' with --size {}: it has only {} bytes",
                      options.volume_name, size_bytes, volume_size_bytes);
  }
  PAGEPOOL_TRY(output.set_size(size_bytes));
  PAGEPOOL_TRY(reader.read_volume(volume, [&](const PageChunk& chunk) {
    return write_chunk(options, chunk, reader.get_page_size(), output);
  }));
  PAGEPOOL_TRY(output.sync_data());
  return commit_staged_file(options.output_path);
}

}  // namespace

Result<VolumeSummary> export_volume(const ExportOptions& options, const VolumeObserver& observer) {
  std::error_code error;
  if (std::filesystem::exists(std::filesystem::symlink_status(options.output_path, error))) {
    return make_error(ErrorCode::kAlreadyExists,
                      "cannot export to '{}': the file exists; remove it or choose another path",
                      options.output_path);
  }
  PAGEPOOL_ASSIGN(OfflineReader reader, OfflineReader::open(options.paths));
  const CatalogEntry* volume = reader.get_catalog().find_volume(options.volume_name);
  if (volume == nullptr) {
    return make_error(ErrorCode::kNotFound, "'{}' has no volume '{}'", options.paths.data_directory,
                      options.volume_name);
  }
  reader.begin_pass({volume, 1}, observer);
  PAGEPOOL_ASSIGN(const File output, File::open_path(get_staging_path(options.output_path),
                                                     O_WRONLY | O_CREAT | O_EXCL));
  if (Status written = write_volume(options, reader, *volume, output); !written) {
    std::ignore = remove_file(output.get_path());
    return Failure(written.error());
  }
  return reader.get_summary();
}

}  // namespace pagepool
