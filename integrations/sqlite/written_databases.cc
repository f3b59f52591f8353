#include "sqlite/written_databases.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>

#include "sqlite/database_file.h"
#include "sqlite/file_path.h"

namespace pagepool::sqlite {
namespace {

const char* find_database_name(sqlite3* connection, int index) {
  if (has_database_names()) return sqlite3_db_name(connection, index);
  return index == 0 ? "main" : nullptr;
}

bool has_unix_vfs(sqlite3* connection, const char* name) {
  sqlite3_vfs* vfs = nullptr;
  sqlite3_file_control(connection, name, SQLITE_FCNTL_VFS_POINTER, &vfs);
  return vfs != nullptr && std::string_view(vfs->zName).starts_with("unix");
}

// Tests each possible descriptor. Returns true in doubt.
bool may_be_open(const std::filesystem::path& path) {
  constexpr rlim_t kMaxDescriptorCount = rlim_t{1} << 20;
  struct stat expected {};
  if (::stat(path.c_str(), &expected) != 0) return errno != ENOENT;
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur > kMaxDescriptorCount) return true;
  for (int descriptor = 0; descriptor < static_cast<int>(limit.rlim_cur); ++descriptor) {
    struct stat actual {};
    if (::fstat(descriptor, &actual) == 0 && actual.st_dev == expected.st_dev &&
        actual.st_ino == expected.st_ino) {
      return true;
    }
  }
  return false;
}

// Returns true if `is_match` accepts an entry of `directory`, or if that cannot be listed.
template <typename Predicate>
bool may_have_entry(const std::filesystem::path& directory, Predicate is_match) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (is_match(entry->path())) return true;
  }
  return static_cast<bool>(error);
}

// The super-journal is open throughout phase one, beside the main database, whereas that of a
// failed commit only remains there. Returns true in doubt.
bool may_have_super_journal_file(sqlite3* connection, const std::filesystem::path& main_path) {
  if (!has_unix_vfs(connection, "main") ||
      sqlite3_uri_parameter(sqlite3_db_filename(connection, "main"), "8_3_names") != nullptr) {
    return true;
  }
  const std::string prefix = main_path.filename().string() + "-mj";
  const auto has_prefix = [&](const std::filesystem::path& path) {
    return path.filename().string().starts_with(prefix);
  };
  const auto may_link_to_prefix = [&](const std::filesystem::path& link_path) {
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(link_path, error);
    return error ? error != std::errc::no_such_file_or_directory : has_prefix(target);
  };
  if (!may_have_entry(main_path.parent_path(), has_prefix)) return false;
  constexpr const char* kDescriptorDirectory = "/proc/thread-self/fd";
  if (std::error_code error; std::filesystem::exists(kDescriptorDirectory, error))
    return may_have_entry(kDescriptorDirectory, may_link_to_prefix);
  return may_have_entry(main_path.parent_path(), [&](const std::filesystem::path& path) {
    return has_prefix(path) && may_be_open(path);
  });
}

// Returns zeros if the file is closed or shorter than `kSizeBytes`, and nothing after an error.
template <std::size_t kSizeBytes>
std::optional<std::array<char, kSizeBytes>> read_header(sqlite3* connection, const char* name,
                                                        int pointer_opcode) {
  std::array<char, kSizeBytes> header{};
  sqlite3_file* file = nullptr;
  if (sqlite3_file_control(connection, name, pointer_opcode, &file) != SQLITE_OK) return {};
  if (file == nullptr || file->pMethods == nullptr) return header;
  sqlite3_int64 size_bytes = 0;
  if (file->pMethods->xFileSize(file, &size_bytes) != SQLITE_OK) return {};
  if (size_bytes < std::ssize(header)) return header;
  if (file->pMethods->xRead(file, header.data(), kSizeBytes, 0) != SQLITE_OK) return {};
  return header;
}

bool is_zero(std::span<const char> bytes) {
  return std::ranges::all_of(bytes, [](char value) { return value == 0; });
}

// A write lock gives an empty file its first page. Returns true if phase one has written that page
// with no schema cookie, user version or application id.
bool has_initial_header(sqlite3* connection, const char* name) {
  const auto header = read_header<100>(connection, name, SQLITE_FCNTL_FILE_POINTER);
  if (!header || is_zero(*header)) return false;
  return std::ranges::all_of(std::array{40, 60, 68}, [&](int offset_bytes) {
    return is_zero(std::span(*header).subspan(offset_bytes, 4));
  });
}

// A file of another VFS shows no change in the journal modes WAL and OFF. Returns true in doubt.
bool has_journaled_change(sqlite3* connection, const char* name) {
  constexpr std::string_view kWalMagicPrefix = "\x37\x7f\x06";
  constexpr std::size_t kOriginalPageCountOffset = 16;
  const auto header = read_header<28>(connection, name, SQLITE_FCNTL_JOURNAL_POINTER);
  if (!header) return true;
  if (is_zero(*header) ||
      std::string_view(header->data(), header->size()).starts_with(kWalMagicPrefix))
    return false;
  const bool was_empty = is_zero(std::span(*header).subspan(kOriginalPageCountOffset, 4));
  return !was_empty || !has_initial_header(connection, name);
}

}  // namespace

bool has_database_names() { return sqlite3_libversion_number() >= 3'039'000; }

std::vector<AttachedFile> list_attached_files(sqlite3* connection, int min_state) {
  std::vector<AttachedFile> files;
  for (int index = 0; const char* const name = find_database_name(connection, index); ++index) {
    if (sqlite3_txn_state(connection, name) < min_state) continue;
    const char* const path = sqlite3_db_filename(connection, name);
    if (path == nullptr || *path == '\0') continue;
    files.push_back({name, OwnedPath::find_database(sqlite3_filename_wal(path))});
  }
  return files;
}

bool has_ordinary_database(sqlite3* connection) {
  if (connection == nullptr) return false;
  for (int index = 0; const char* const name = find_database_name(connection, index); ++index) {
    const char* const path = sqlite3_db_filename(connection, name);
    if (path != nullptr && *path != '\0' && !is_full_path(path) &&
        sqlite3_db_readonly(connection, name) == 0)
      return true;
  }
  return false;
}

// A WAL of this VFS shows no change before its own phase one.
bool may_change_other_databases(sqlite3* connection, const DatabaseFile& database) {
  if (!has_database_names()) return true;
  bool is_later = false;
  for (const AttachedFile& file : list_attached_files(connection, SQLITE_TXN_WRITE)) {
    if (file.database == &database) {
      is_later = true;
    } else if (file.database != nullptr && file.database->is_in_wal_mode()
                   ? is_later
                   : has_journaled_change(connection, file.name)) {
      return true;
    }
  }
  return false;
}

bool may_change_ordinary_database(sqlite3* connection) {
  return !has_database_names() ||
         std::ranges::any_of(
             list_attached_files(connection, SQLITE_TXN_WRITE), [&](const AttachedFile& file) {
               return file.database == nullptr && has_journaled_change(connection, file.name);
             });
}

// SQLite opens a super-journal through the VFS of the main database, unless that has no path, and
// only for two databases with journal files.
bool permits_joint_commit(sqlite3* connection, bool may_have_super_journal) {
  const char* const main_path = sqlite3_db_filename(connection, "main");
  if (main_path == nullptr) return false;  // The connection is being closed.
  if (has_database_names()) {
    const std::vector<AttachedFile> files = list_attached_files(connection, SQLITE_TXN_WRITE);
    const auto is_own = [](const AttachedFile& file) { return file.database != nullptr; };
    const auto may_have_journal = [](const AttachedFile& file) {
      return file.database == nullptr || !file.database->is_in_wal_mode();
    };
    // Beside a prepared part, such a journal refuses the super-journal of another VFS in phase one.
    const auto has_own_journal = [](const AttachedFile& file) {
      return file.database != nullptr && file.database->has_journal_records();
    };
    if (std::ranges::count_if(files, is_own) < 2) return false;
    if (std::ranges::count_if(files, may_have_journal) < 2 ||
        std::ranges::any_of(files, has_own_journal)) {
      return true;
    }
  }
  return !may_have_super_journal || *main_path == '\0' || is_full_path(main_path) ||
         !may_have_super_journal_file(connection, main_path);
}

}  // namespace pagepool::sqlite
