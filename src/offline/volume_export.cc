#include "offline/volume_export.h"

#include <endian.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <pagepool/sqlite_format.hpp>

#include "base/failpoint.h"
#include "base/log.h"
#include "offline/backup_completeness.h"
#include "offline/offline_reader.h"
#include "offline/user_file.h"
#include "platform/confined_path.h"
#include "storage/durable_file.h"

namespace pagepool {
namespace {

// A range of bytes of a volume, and the file that receives it.
struct OutputFile {
  CatalogEntry volume;
  std::string path;
  std::uint64_t offset_bytes = 0;
  std::uint64_t size_bytes = 0;
};

Status check_path_is_unused(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::exists(std::filesystem::symlink_status(path, error))) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "cannot export to '{}': the file exists; remove it or choose another path",
                    path);
}

// Another program may have created `path` since the export began.
Status rename_to_unused_path(const std::string& old_path, const std::string& path) {
  if (::renameat2(AT_FDCWD, old_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0)
    return {};
  const int system_errno = errno;
  PAGEPOOL_TRY(check_path_is_unused(path));
  if (system_errno != EINVAL)
    return make_system_error(system_errno, "cannot rename '{}' to '{}'", old_path, path);
  // NFS lacks RENAME_NOREPLACE, but has hard links.
  if (link_file(old_path, path)) return remove_file(old_path);
  PAGEPOOL_TRY(check_path_is_unused(path));
  return rename_file(old_path, path);
}

// `file` was opened with O_TMPFILE.
Status link_to_unused_path(const File& file, const std::string& path) {
  PAGEPOOL_ASSIGN(const ConfinedPath entry, confine_entry(path));
  if (::linkat(AT_FDCWD, fmt::format("/proc/self/fd/{}", file.get_descriptor()).c_str(),
               entry.directory_descriptor, entry.name.c_str(), AT_SYMLINK_FOLLOW) == 0) {
    return {};
  }
  const int system_errno = errno;
  PAGEPOOL_TRY(check_path_is_unused(path));
  return make_system_error(system_errno, "cannot create '{}'", path);
}

// Returns nothing for a volume that the VFS did not write.
Result<std::optional<SqliteFileHeader>> read_sqlite_header(OfflineReader& reader,
                                                           const CatalogEntry& volume) {
  if (volume.page_count == 0 || !volume.name.get_text().starts_with(kSqliteVolumePrefix)) {
    return std::nullopt;
  }
  const std::span<const PageVersion> versions = reader.get_versions(volume);
  if (std::ranges::count(versions, kUnwrittenLsn, &PageVersion::lsn) == volume.page_count) {
    return SqliteFileHeader{};
  }
  const std::uint64_t capacity_bytes = (volume.page_count - 1) * reader.get_page_size();
  SqliteFileHeader header;
  if (Status read = reader.read_bytes(volume, 0, std::as_writable_bytes(std::span(&header, 1)));
      !read) {
    if (read.error().code != ErrorCode::kCorruption) return Failure(read.error());
    // The export reports the damaged page. SQLite ignores the bytes after a database's last page.
    return SqliteFileHeader{kSqliteFileMagic, capacity_bytes};
  }
  if (header.magic != kSqliteFileMagic) return std::nullopt;
  if (header.size_bytes > capacity_bytes) {
    return make_error(ErrorCode::kCorruption,
                      "cannot export volume '{}': it was truncated to {} of its file's {} bytes; "
                      "rename it to export its raw pages",
                      volume.name.get_text(), capacity_bytes, header.size_bytes);
  }
  return header;
}

// Outside the VFS, SQLite would not find a super-journal and so would assume a commit. Removes the
// reference to one that exists, and empties the journal of a transaction that did commit.
Status resolve_super_journal(OfflineReader& reader, const SqliteFileHeader& header,
                             OutputFile& journal) {
  SqliteJournalTrailer trailer{};
  if (journal.size_bytes < sizeof(trailer)) return {};
  const std::uint64_t trailer_offset = journal.size_bytes - sizeof(trailer);
  PAGEPOOL_TRY(reader.read_bytes(journal.volume, journal.offset_bytes + trailer_offset,
                                 std::as_writable_bytes(std::span(&trailer, 1))));
  const std::uint32_t path_length = be32toh(trailer.path_length);
  if (trailer.magic != kSqliteJournalMagic || path_length > trailer_offset) return {};
  std::string path(path_length, '\0');
  PAGEPOOL_TRY(reader.read_bytes(journal.volume,
                                 journal.offset_bytes + trailer_offset - path_length,
                                 std::as_writable_bytes(std::span(path))));
  if (header.names_other_instance) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot export '{}': the outcome of its transaction is in '{}'; read the "
                      "database once while both servers run",
                      journal.volume.name.get_text(), escape_control_characters(path));
  }
  bool is_committed = true;
  if (const CatalogEntry* volume = reader.get_catalog().find_volume(get_sqlite_volume_name(path))) {
    PAGEPOOL_ASSIGN(const auto super_header, read_sqlite_header(reader, *volume));
    is_committed = super_header && super_header->size_bytes == 0;
  }
  journal.size_bytes = is_committed ? 0 : trailer_offset - path_length;
  return {};
}

// A backup's record is ignored, as it is after a restore without the deciding instance.
Status check_prepared_records(const OfflineReader& reader, const CatalogEntry& volume,
                              const VolumeObserver& observer) {
  for (const bool is_wal : {false, true}) {
    const std::string record_name = get_sqlite_record_name(volume.id, is_wal);
    if (reader.get_catalog().find_volume(record_name) == nullptr) continue;
    if (!reader.is_backup()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot export volume '{}': another instance decides the transaction in "
                        "'{}'; read the database once while both servers run",
                        volume.name.get_text(), record_name);
    }
    observer.report_note(fmt::format(
        "the export may lack the unfinished transaction in '{}', which another instance decides",
        record_name));
  }
  return {};
}

// The last element is `volume` itself. A SQLite database is complete only with its journal and WAL.
Result<std::vector<OutputFile>> plan_export(const ExportOptions& options, OfflineReader& reader,
                                            const CatalogEntry& volume) {
  PAGEPOOL_ASSIGN(const auto database, read_sqlite_header(reader, volume));
  if (!database) {
    const std::uint64_t volume_size_bytes = volume.page_count * reader.get_page_size();
    const std::uint64_t size_bytes = options.size_bytes.value_or(volume_size_bytes);
    if (size_bytes <= volume_size_bytes)
      return std::vector{OutputFile{volume, options.output_path, 0, size_bytes}};
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot export volume '{}' with --size {}: it has only {} bytes",
                      options.volume_name, size_bytes, volume_size_bytes);
  }
  if (options.size_bytes.value_or(database->size_bytes) != database->size_bytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot export volume '{}' with --size {}: its SQLite file has {} bytes; omit --size",
        options.volume_name, *options.size_bytes, database->size_bytes);
  }

  std::vector<OutputFile> files;
  for (const std::string suffix : {kSqliteJournalSuffix, kSqliteWalSuffix}) {
    PAGEPOOL_TRY(check_path_is_unused(options.output_path + suffix));  // SQLite would apply it.
    const CatalogEntry* log_volume = reader.get_catalog().find_volume(options.volume_name + suffix);
    if (log_volume == nullptr) continue;
    PAGEPOOL_ASSIGN(const auto header, read_sqlite_header(reader, *log_volume));
    if (!header) continue;
    if (header->owner_id != 0 && header->owner_id != volume.id) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot export volume '{0}': the volume '{0}{1}' was written for another "
                        "database; rename or delete it",
                        options.volume_name, suffix);
    }
    OutputFile file{*log_volume, options.output_path + suffix, reader.get_page_size(),
                    header->size_bytes};
    if (suffix == kSqliteJournalSuffix) PAGEPOOL_TRY(resolve_super_journal(reader, *header, file));
    if (file.size_bytes != 0) files.push_back(std::move(file));
  }
  files.push_back({volume, options.output_path, reader.get_page_size(), database->size_bytes});
  return files;
}

Status write_chunk(const ExportOptions& options, const OutputFile& file, const PageChunk& chunk,
                   std::uint64_t page_size_bytes, const File& output) {
  PAGEPOOL_TRY(options.check_interrupt());
  if (!chunk.damaged_page_numbers.empty() && !options.allow_damaged_pages) {
    return make_error(ErrorCode::kCorruption,
                      "cannot export volume '{}': page {} is damaged; rewrite it, or pass "
                      "--allow-damaged-pages to export damaged pages as zeros",
                      file.volume.name.get_text(), chunk.damaged_page_numbers.front());
  }
  const std::uint64_t chunk_offset = chunk.first_page_number * page_size_bytes;
  const std::uint64_t chunk_end = chunk_offset + chunk.bytes.size();
  const std::uint64_t first_offset = std::clamp(file.offset_bytes, chunk_offset, chunk_end);
  const std::uint64_t end_offset =
      std::clamp(file.offset_bytes + file.size_bytes, chunk_offset, chunk_end);
  // A volume of the VFS keeps old data after the end of its file.
  if (file.offset_bytes == 0 &&
      std::ranges::any_of(chunk.bytes.last(chunk_end - end_offset),
                          [](std::byte value) { return value != std::byte{0}; })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot export volume '{}' with --size {}: it has data after that offset",
                      options.volume_name, file.size_bytes);
  }
  if (first_offset == end_offset) return {};
  return output.write_at(
      first_offset - file.offset_bytes,
      chunk.bytes.subspan(first_offset - chunk_offset, end_offset - first_offset));
}

// Appends each path that it creates to `created_paths`.
Status write_files(const ExportOptions& options, OfflineReader& reader,
                   std::span<const OutputFile> files, std::vector<std::string>& created_paths) {
  std::vector<File> outputs;
  outputs.reserve(files.size());
  for (const OutputFile& file : files) {
    PAGEPOOL_FAILPOINT("export.before_file_write");
    // A kill leaves nothing of a file without a name, but not every file system has such files.
    Result<File> opened = File::open_path(get_parent_directory(file.path), O_WRONLY | O_TMPFILE);
    const bool is_staged = !opened;
    if (is_staged)
      opened = File::open_path(get_staging_path(file.path), O_WRONLY | O_CREAT | O_EXCL);
    if (!opened) return Failure(opened.error());
    const File& output = outputs.emplace_back(std::move(*opened));
    if (is_staged) created_paths.push_back(output.get_path());
    PAGEPOOL_TRY(output.set_size(file.size_bytes));
    PAGEPOOL_TRY(reader.read_volume(file.volume, [&](const PageChunk& chunk) {
      return write_chunk(options, file, chunk, reader.get_page_size(), output);
    }));
    PAGEPOOL_TRY(output.sync_data());
  }
  // No file gets its name before all are complete.
  for (std::size_t index = 0; index < files.size(); ++index) {
    const std::string& path = files[index].path;
    const std::string staging_path = get_staging_path(path);
    PAGEPOOL_TRY(outputs[index].get_path() == staging_path
                     ? rename_to_unused_path(staging_path, path)
                     : link_to_unused_path(outputs[index], path));
    std::erase(created_paths, staging_path);
    created_paths.push_back(path);
    PAGEPOOL_TRY(sync_directory(get_parent_directory(path)));
  }
  return {};
}

}  // namespace

Result<VolumeSummary> export_volume(const ExportOptions& options, const VolumeObserver& observer) {
  PAGEPOOL_TRY(check_path_is_unused(options.output_path));
  if (is_reserved_path(options.output_path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot export to '{}': a server can remove or replace a file at that path; "
                      "choose another path",
                      options.output_path);
  }
  PAGEPOOL_ASSIGN(OfflineReader reader, OfflineReader::open(options.paths));
  if (!options.allow_stale_pages) PAGEPOOL_TRY(check_stopped_instance_is_current(options.paths));
  const CatalogEntry* volume = reader.get_catalog().find_volume(options.volume_name);
  if (volume == nullptr) {
    return make_error(ErrorCode::kNotFound, "'{}' has no volume '{}'", options.paths.data_directory,
                      options.volume_name);
  }
  PAGEPOOL_TRY(check_prepared_records(reader, *volume, observer));
  PAGEPOOL_ASSIGN(const std::vector<OutputFile> files, plan_export(options, reader, *volume));
  std::vector<CatalogEntry> volumes;
  std::ranges::transform(files, std::back_inserter(volumes), &OutputFile::volume);
  reader.begin_pass(volumes, observer);
  std::vector<std::string> created_paths;
  if (Status written = write_files(options, reader, files, created_paths); !written) {
    for (const std::string& path : created_paths) std::ignore = remove_file(path);
    return Failure(written.error());
  }
  for (const OutputFile& file : std::span(files).first(files.size() - 1)) {
    observer.report_note(
        fmt::format("'{}' is part of the database until SQLite has opened it", file.path));
  }
  return reader.get_summary();
}

}  // namespace pagepool
