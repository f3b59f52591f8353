#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "sqlite/file_path.h"
#include "sqlite/io_methods.h"
#include "sqlite/journal_file.h"
#include "sqlite/statement_trace.h"
#include "sqlite/super_journal_file.h"
#include "sqlite/wal_file.h"

SQLITE_EXTENSION_INIT1

namespace pagepool::sqlite {
namespace {

constexpr int kMinSqliteVersion = 3'034'000;
constexpr int kMaxPathBytes = 1024;

// Serves temporary files and everything that is not about files.
constinit sqlite3_vfs* system_vfs = nullptr;

pagepool_commit_mode parse_commit_mode(const char* full_path) {
  const char* const value = sqlite3_uri_parameter(full_path, "commit");
  if (value == nullptr || std::strcmp(value, "durable") == 0) return PAGEPOOL_COMMIT_DURABLE;
  if (std::strcmp(value, "deferred") == 0) return PAGEPOOL_COMMIT_DEFERRED;
  throw SqliteError(SQLITE_CANTOPEN,
                    std::string("commit=") + value + " is neither 'durable' nor 'deferred'");
}

std::unique_ptr<OpenFile> create_file(const char* full_path, int flags) {
  const FilePath path = locate_file(full_path);
  if ((flags & SQLITE_OPEN_MAIN_DB) != 0) {
    return std::make_unique<DatabaseFile>(
        ThreadHandle::bind_lock_epoch(path.socket_path), path.volume_name, full_path,
        (flags & SQLITE_OPEN_CREATE) != 0, parse_commit_mode(full_path));
  }
  if ((flags & SQLITE_OPEN_MAIN_JOURNAL) != 0) {
    return std::make_unique<JournalFile>(get_database_file(sqlite3_database_file_object(full_path)),
                                         full_path, flags);
  }
  if ((flags & SQLITE_OPEN_WAL) != 0) {
    return std::make_unique<WalFile>(get_database_file(sqlite3_database_file_object(full_path)),
                                     path.volume_name);
  }
  if ((flags & SQLITE_OPEN_SUPER_JOURNAL) != 0) {
    return std::make_unique<SuperJournalFile>(path, full_path);
  }
  throw SqliteError(SQLITE_CANTOPEN, "unsupported kind of file: " + path.volume_name);
}

// SQLite leaves this to the VFS. The children of fork() would otherwise repeat each other's
// super-journal names, WAL salts and values of random().
void reseed_after_fork() {
  static constinit std::atomic<pid_t> seeded_pid = 0;
  const pid_t pid = ::getpid();
  if (seeded_pid == pid) return;
  sqlite3_randomness(0, nullptr);
  seeded_pid = pid;
}

int open_file(sqlite3_vfs* /*vfs*/, const char* full_path, sqlite3_file* slot, int flags,
              int* output_flags) {
  slot->pMethods = nullptr;
  reseed_after_fork();
  if (full_path == nullptr || (flags & SQLITE_OPEN_DELETEONCLOSE) != 0) {
    return system_vfs->xOpen(system_vfs, nullptr, slot, flags, output_flags);
  }
  return convert_exceptions(SQLITE_CANTOPEN, [&] {
    install_file(slot, create_file(full_path, flags));
    if (output_flags != nullptr) *output_flags = flags;
    return SQLITE_OK;
  });
}

int delete_file(sqlite3_vfs* /*vfs*/, const char* full_path, int /*should_sync*/) {
  return convert_exceptions(SQLITE_IOERR_DELETE, [&] {
    const FilePath path = locate_file(full_path);
    if (DatabaseFile* const database = OwnedPath::find_database(full_path)) {
      database->delete_file(path.volume_name);
    } else {
      delete_super_journal(path, full_path);
    }
    return SQLITE_OK;
  });
}

int check_access(sqlite3_vfs* /*vfs*/, const char* path, int flags, int* is_accessible) {
  // PRAGMA temp_store_directory tests an ordinary directory.
  if (!is_full_path(path)) return system_vfs->xAccess(system_vfs, path, flags, is_accessible);
  return convert_exceptions(SQLITE_IOERR_ACCESS, [&] {
    const FilePath file_path = locate_file(path);
    if (DatabaseFile* const database = OwnedPath::find_database(path)) {
      *is_accessible = database->has_file(file_path.volume_name) ? 1 : 0;
      return SQLITE_OK;
    }
    ThreadHandle handle(file_path.socket_path);
    if (!is_stored_path(path)) {
      *is_accessible = handle->find_volume(file_path.volume_name) ? 1 : 0;
      return SQLITE_OK;
    }
    // A recovery tests for the super-journal and for each journal before it reads them. They can be
    // in another instance than the lock, where a request of the writer, dead or alive, is in flight
    // or undecided. A joint commit empties the super-journal before it deletes it.
    throw_on_error(pagepool_wait_for_writes(handle->get()));
    *is_accessible = VolumeFile(handle, file_path.volume_name).get_size() != 0 ? 1 : 0;
    return SQLITE_OK;
  });
}

// SQLite passes the database name as it parsed it from the URI, followed by the parameters.
int get_full_path(sqlite3_vfs* /*vfs*/, const char* name, int capacity_bytes, char* output) {
  return convert_exceptions(SQLITE_CANTOPEN, [&] {
    const pagepool_commit_mode mode = parse_commit_mode(name);
    const std::string full_path =
        is_full_path(name) ? make_full_path(parse_full_path(name).socket_path.c_str(),
                                            std::strrchr(name, '/') + 1, mode)
                           : make_full_path(sqlite3_uri_parameter(name, "socket"), name, mode);
    if (std::ssize(full_path) >= capacity_bytes) {
      throw SqliteError(SQLITE_CANTOPEN, "the socket path is too long: " + full_path);
    }
    std::memcpy(output, full_path.c_str(), full_path.size() + 1);
    return SQLITE_OK;
  });
}

template <auto kMethod, typename Result, typename... Arguments>
Result call_system_vfs(sqlite3_vfs* /*vfs*/, Arguments... arguments) {
  return (system_vfs->*kMethod)(system_vfs, arguments...);
}

int register_vfs() {
  system_vfs = sqlite3_vfs_find(nullptr);
  ConnectionLocks::install_fork_handlers();
  static sqlite3_vfs vfs = {
      .iVersion = 2,
      .szOsFile = std::max<int>(sizeof(FileSlot), system_vfs->szOsFile),
      .mxPathname = kMaxPathBytes,
      .zName = "pagepool",
      .xOpen = open_file,
      .xDelete = delete_file,
      .xAccess = check_access,
      .xFullPathname = get_full_path,
      .xDlOpen = call_system_vfs<&sqlite3_vfs::xDlOpen>,
      .xDlError = call_system_vfs<&sqlite3_vfs::xDlError>,
      .xDlSym = call_system_vfs<&sqlite3_vfs::xDlSym>,
      .xDlClose = call_system_vfs<&sqlite3_vfs::xDlClose>,
      .xRandomness = call_system_vfs<&sqlite3_vfs::xRandomness>,
      .xSleep = call_system_vfs<&sqlite3_vfs::xSleep>,
      .xCurrentTime = call_system_vfs<&sqlite3_vfs::xCurrentTime>,
      .xGetLastError = call_system_vfs<&sqlite3_vfs::xGetLastError>,
      .xCurrentTimeInt64 = call_system_vfs<&sqlite3_vfs::xCurrentTimeInt64>,
  };
  if (const int result =
          sqlite3_auto_extension(reinterpret_cast<void (*)()>(install_statement_trace));
      result != SQLITE_OK) {
    return result;
  }
  return sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
}

}  // namespace
}  // namespace pagepool::sqlite

// Libraries refuse an extension without this symbol.
extern "C" [[gnu::visibility("default")]] const int pagepool_sqlite_uses_lock_owners = 1;

extern "C" [[gnu::visibility("default")]] int sqlite3_extension_init(
    sqlite3* /*connection*/, char** error_message, const sqlite3_api_routines* api) {
  using namespace pagepool::sqlite;
  SQLITE_EXTENSION_INIT2(api);
  if (sqlite3_libversion_number() < kMinSqliteVersion) {
    *error_message = sqlite3_mprintf("the pagepool VFS needs SQLite 3.34 or later, not %s",
                                     sqlite3_libversion());
    return SQLITE_ERROR;
  }
  static const int kResult = convert_exceptions(SQLITE_ERROR, register_vfs);
  // The VFS outlives the connection that loaded it.
  return kResult == SQLITE_OK ? SQLITE_OK_LOAD_PERMANENTLY : kResult;
}
