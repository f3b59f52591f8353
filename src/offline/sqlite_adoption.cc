#include "offline/sqlite_adoption.h"

#include <algorithm>
#include <pagepool/sqlite_format.hpp>

#include "storage/encoding.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

using Signature = std::array<char, 16>;
constexpr Signature kSqliteDatabaseMagic = {"SQLite format 3"};

// Returns zeros if the file is missing or ends earlier.
Result<Signature> read_signature(const std::string& path, std::uint64_t offset_bytes = 0) {
  Signature signature{};
  const Result<File> file = File::open_path(path, O_RDONLY | O_NONBLOCK);
  if (!file && file.error().code == ErrorCode::kNotFound) return signature;
  if (!file) return Failure(file.error());
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file->get_size());
  if (size_bytes >= offset_bytes + signature.size()) {
    PAGEPOOL_TRY(file->read_at(offset_bytes, std::as_writable_bytes(std::span(signature))));
  }
  return signature;
}

// Calls `visit_bytes` with consecutive parts of the volume that represents `input_path`.
Status visit_volume_bytes(const std::string& input_path, std::uint32_t page_size_bytes,
                          const std::function<Status(std::uint64_t offset_bytes,
                                                     std::span<const std::byte>)>& visit_bytes) {
  PAGEPOOL_ASSIGN(const File input, File::open_path(input_path, O_RDONLY | O_NONBLOCK));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, input.get_size());
  PAGEPOOL_TRY(visit_bytes(0, get_record_bytes(SqliteFileHeader{kSqliteFileMagic, size_bytes})));
  std::vector<std::byte> buffer(kMiB);
  for (std::uint64_t offset_bytes = 0; offset_bytes < size_bytes; offset_bytes += buffer.size()) {
    const auto bytes = std::span(buffer).first(std::min(buffer.size(), size_bytes - offset_bytes));
    PAGEPOOL_TRY(input.read_at(offset_bytes, bytes));
    PAGEPOOL_TRY(visit_bytes(page_size_bytes + offset_bytes, bytes));
  }
  return {};
}

}  // namespace

Result<bool> inspect_sqlite_input(const AdoptionOptions& options, std::uint32_t page_size_bytes,
                                  const VolumeObserver& observer) {
  const std::string& path = options.input_path;
  const bool is_for_vfs = options.volume_name.starts_with(kSqliteVolumePrefix);
  PAGEPOOL_ASSIGN(const Signature signature, read_signature(path));
  PAGEPOOL_ASSIGN(const File input, File::open_path(path, O_RDONLY));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, input.get_size());
  if (signature != kSqliteDatabaseMagic && !is_for_vfs) return false;
  if (signature != kSqliteDatabaseMagic && size_bytes != 0) {
    // Version 0.1.0 exported a volume of the VFS with its header page.
    PAGEPOOL_ASSIGN(const Signature first_page, read_signature(path, page_size_bytes));
    const bool is_database = !options.volume_name.ends_with(kSqliteWalSuffix) &&
                             !options.volume_name.ends_with(kSqliteJournalSuffix);
    if (signature == kSqliteFileMagic && (first_page == kSqliteDatabaseMagic || !is_database))
      return false;
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot adopt '{}' as '{}': it is not a SQLite database, and names that "
                      "start with '{}' belong to the SQLite VFS; choose another name",
                      path, options.volume_name, kSqliteVolumePrefix);
  }

  // journal_mode=PERSIST and TRUNCATE leave a journal that is zeroed or empty.
  PAGEPOOL_ASSIGN(const Signature journal, read_signature(path + kSqliteJournalSuffix));
  if (journal[0] != 0 || File::open_path(path + kSqliteWalSuffix, O_PATH)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot adopt '{0}': a part of the database may be in '{0}{1}'; close all of "
                      "its connections, and run 'PRAGMA quick_check' on it in the sqlite3 shell",
                      path, journal[0] != 0 ? kSqliteJournalSuffix : kSqliteWalSuffix);
  }
  if (!is_for_vfs) {
    observer.report_note(fmt::format(
        "volume '{0}' will have the raw pages of a SQLite database; the SQLite VFS opens only a "
        "database that was adopted as '{1}{0}'",
        options.volume_name, kSqliteVolumePrefix));
  }
  return is_for_vfs;
}

Status check_sqlite_volume_name(const std::string& volume_name, const Catalog& catalog) {
  const std::size_t name_length = volume_name.size() - kSqliteVolumePrefix.size();
  if (name_length == 0 || name_length > kMaxSqliteDatabaseNameLength) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot adopt a database as '{}': its name after '{}' must have 1 to {} bytes", volume_name,
        kSqliteVolumePrefix, kMaxSqliteDatabaseNameLength);
  }
  for (const char* suffix : {kSqliteJournalSuffix, kSqliteWalSuffix}) {
    if (volume_name.ends_with(suffix)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot adopt a database as '{}': its name must not end with '{}', because "
                        "SQLite deletes such files",
                        volume_name, suffix);
    }
    if (catalog.find_volume(volume_name + suffix) == nullptr) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "cannot adopt a database as '{0}': SQLite would apply the volume '{0}{1}' to "
                      "it; delete that volume or choose another name",
                      volume_name, suffix);
  }
  return {};
}

Status copy_sqlite_database(const std::string& input_path, const std::string& pages_path,
                            std::uint32_t page_size_bytes) {
  PAGEPOOL_ASSIGN(const File pages,
                  File::open_path(pages_path, O_WRONLY | O_CREAT | O_EXCL, kVolumeFilePermissions));
  return visit_volume_bytes(input_path, page_size_bytes, std::bind_front(&File::write_at, &pages));
}

bool is_sqlite_database_copy(const std::string& input_path, OfflineReader& reader,
                             const CatalogEntry& volume) {
  std::vector<std::byte> stored;
  const auto compare_bytes = [&](std::uint64_t offset_bytes,
                                 std::span<const std::byte> bytes) -> Status {
    if (offset_bytes + bytes.size() <= volume.page_count * reader.get_page_size()) {
      stored.resize(bytes.size());
      PAGEPOOL_TRY(reader.read_bytes(volume, offset_bytes, stored));
      if (std::ranges::equal(stored, bytes)) return {};
    }
    return make_error(ErrorCode::kConflict, "the files differ after offset {}", offset_bytes);
  };
  return check_sqlite_volume_name(std::string(volume.name.get_text()), reader.get_catalog()) &&
         visit_volume_bytes(input_path, reader.get_page_size(), compare_bytes);
}

}  // namespace pagepool
