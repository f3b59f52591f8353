#include "sqlite/open_file.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "sqlite/file_path.h"

namespace pagepool::sqlite {
namespace {

constexpr const char* kWalRefusal =
    "the pagepool VFS does not support journal_mode=WAL; keep the default, which commits with one "
    "durable write, and import a WAL database with VACUUM INTO";

constexpr std::array<std::uint8_t, 8> kJournalMagic = {0xd9, 0xd5, 0x05, 0xf9,
                                                       0x20, 0xa1, 0x63, 0xd7};

// SQLite accepts any prefix of a mode's name.
bool is_wal_pragma(const char* name, const char* value) {
  return sqlite3_stricmp(name, "journal_mode") == 0 && value != nullptr && *value != '\0' &&
         sqlite3_strnicmp(value, "wal", static_cast<int>(std::strlen(value))) == 0;
}

bool is_wal_header(std::uint64_t offset_bytes, std::span<const std::byte> bytes) {
  constexpr char kMagic[] = "SQLite format 3";
  constexpr std::size_t kReadVersionOffset = 19;
  constexpr std::byte kWalVersion{2};
  return offset_bytes == 0 && bytes.size() > kReadVersionOffset &&
         std::memcmp(bytes.data(), kMagic, sizeof(kMagic)) == 0 &&
         bytes[kReadVersionOffset] == kWalVersion;
}

// After a crash each VFS looks for the other's journals in its own namespace, finds none, and
// takes a partial transaction for a committed one.
void require_same_vfs(std::string_view journal_path) {
  if (is_full_path(journal_path)) return;
  throw SqliteError(SQLITE_IOERR_WRITE,
                    "one transaction cannot write to both a pagepool database and a database of "
                    "another VFS; use separate transactions");
}

}  // namespace

OpenFile::OpenFile(ThreadHandle handle, std::string volume_name)
    : handle_(std::move(handle)),
      contents_(handle_, std::move(volume_name), [this] { prepare_spill(); }) {}

DatabaseFile::DatabaseFile(ThreadHandle handle, const std::string& volume_name, bool may_create)
    : OpenFile(std::move(handle), volume_name),
      lock_(get_handle(), open_volume(volume_name, may_create)),
      journal_name_(volume_name + "-journal") {}

std::uint32_t DatabaseFile::open_volume(const std::string& volume_name, bool may_create) {
  if (!may_create && !get_contents().has_volume()) {
    throw SqliteError(SQLITE_CANTOPEN, "volume '" + volume_name + "' does not exist");
  }
  return get_contents().bind_volume();
}

// SQLite reads the database header once before it takes any lock.
void DatabaseFile::refresh_unless_locked() {
  if (lock_.get_level() == SQLITE_LOCK_NONE && !get_contents().has_changes()) {
    get_contents().discard_changes();
  }
}

std::size_t DatabaseFile::read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) {
  refresh_unless_locked();
  return OpenFile::read_bytes(offset_bytes, destination);
}

std::uint64_t DatabaseFile::get_size() {
  refresh_unless_locked();
  return OpenFile::get_size();
}

void DatabaseFile::write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) {
  if (is_wal_header(offset_bytes, source)) throw SqliteError(SQLITE_IOERR_WRITE, kWalRefusal);
  get_contents().write_bytes(offset_bytes, source);
}

void DatabaseFile::prepare_spill() {
  if (is_in_atomic_write_) {
    // SQLite reacts to an I/O error by repeating the commit with a journal.
    throw SqliteError(SQLITE_IOERR_WRITE, "the transaction does not fit in one atomic write");
  }
  if (journal_ != nullptr) journal_->flush_changes();
}

void DatabaseFile::sync_file() {
  if (!get_contents().has_changes()) return;
  if (journal_ != nullptr && journal_->has_volume()) journal_->flush_changes();
  get_contents().flush_changes();
}

int DatabaseFile::control_file(int opcode, void* argument) {
  switch (opcode) {
    case SQLITE_FCNTL_SYNC:                      // Sent with synchronous=OFF too.
      if (argument != nullptr) prepare_spill();  // The transaction has a super-journal.
      sync_file();
      return SQLITE_OK;
    case SQLITE_FCNTL_BEGIN_ATOMIC_WRITE:
      if (get_contents().has_changes()) return SQLITE_IOERR_BEGIN_ATOMIC;
      is_in_atomic_write_ = true;
      return SQLITE_OK;
    case SQLITE_FCNTL_COMMIT_ATOMIC_WRITE:
    case SQLITE_FCNTL_COMMIT_PHASETWO:  // A commit truncates the file after its last sync.
      is_in_atomic_write_ = false;
      sync_file();
      return SQLITE_OK;
    case SQLITE_FCNTL_ROLLBACK_ATOMIC_WRITE:
      is_in_atomic_write_ = false;
      get_contents().discard_changes();
      return SQLITE_OK;
    case SQLITE_FCNTL_PRAGMA: {
      auto** strings = static_cast<char**>(argument);
      if (!is_wal_pragma(strings[1], strings[2])) return SQLITE_NOTFOUND;
      strings[0] = sqlite3_mprintf("%s", kWalRefusal);
      return SQLITE_ERROR;
    }
    case SQLITE_FCNTL_VFSNAME:
      *static_cast<char**>(argument) = sqlite3_mprintf("pagepool");
      return SQLITE_OK;
    default:
      return SQLITE_NOTFOUND;
  }
}

bool DatabaseFile::raise_lock(int level) {
  const int old_level = lock_.get_level();
  if (!lock_.raise_level(level)) return false;
  if (old_level >= std::min(level, SQLITE_LOCK_RESERVED)) return true;
  // The previous writer may have been killed with a request in flight: for the database before a
  // SHARED lock, and for its journal before a higher one.
  try {
    throw_on_error(pagepool_wait_for_orphaned_writes(get_handle()->get()));
    // A writer that was killed during this SHARED lock has not changed the database. Its journal
    // would later undo a commit that opens no journal.
    if (level == SQLITE_LOCK_RESERVED) VolumeFile(get_handle(), journal_name_).delete_volume();
  } catch (const std::exception&) {
    lock_.lower_level(old_level);
    throw;
  }
  if (old_level == SQLITE_LOCK_NONE) get_contents().discard_changes();
  return true;
}

void DatabaseFile::lower_lock(int level) {
  // Changes that remain belong to a transaction that failed, and must not reach other connections.
  if (get_contents().has_changes()) get_contents().discard_changes();
  lock_.lower_level(level);
}

JournalFile::JournalFile(DatabaseFile& database, std::string volume_name, int open_flags)
    : OpenFile(database.get_handle(), std::move(volume_name)),
      database_(database),
      is_read_only_((open_flags & SQLITE_OPEN_READONLY) != 0) {
  // SQLite creates a journal only when no existing one is needed for a rollback.
  if ((open_flags & SQLITE_OPEN_CREATE) != 0) get_contents().delete_volume();
  database_.set_journal(&get_contents());
}

std::size_t JournalFile::read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) {
  try {
    return OpenFile::read_bytes(offset_bytes, destination);
  } catch (const Exception& error) {
    // A reader that tests whether the journal is hot does not exclude its deletion.
    if (!is_read_only_ || error.get_error_code() != PAGEPOOL_NOT_FOUND) throw;
    std::ranges::fill(destination, std::byte{0});
    return 0;
  }
}

void JournalFile::write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) {
  // With SQLITE_IOCAP_SAFE_APPEND a header is valid from its first write, so a zeroed header is
  // journal_mode=PERSIST ending the transaction.
  if (offset_bytes == 0 && !source.empty() && source[0] == std::byte{0}) return set_size(0);
  if (offset_bytes != 0 && std::ranges::equal(source, std::as_bytes(std::span(kJournalMagic)))) {
    return finish_super_journal_record(offset_bytes);
  }
  get_contents().write_bytes(offset_bytes, source);
}

// The record ends with the super-journal's path, its length, its checksum and the magic. Once it is
// complete, SQLite skips the rollback if that file is missing, and the rollback of another database
// deletes that file unless this journal is stored. So the record is either stored or incomplete.
void JournalFile::finish_super_journal_record(std::uint64_t magic_offset) {
  std::array<std::uint32_t, 2> length_and_checksum{};
  const std::uint64_t length_offset = magic_offset - sizeof(length_and_checksum);
  read_bytes(length_offset, std::as_writable_bytes(std::span(length_and_checksum)));
  std::string path(be32toh(length_and_checksum[0]), '\0');
  read_bytes(length_offset - path.size(), std::as_writable_bytes(std::span(path)));
  require_same_vfs(path);
  try {
    get_contents().write_bytes(magic_offset, std::as_bytes(std::span(kJournalMagic)));
    get_contents().flush_changes();
  } catch (const std::exception&) {
    get_contents().set_size(magic_offset);
    throw;
  }
}

void JournalFile::set_size(std::uint64_t size_bytes) {
  if (size_bytes == 0) return get_contents().delete_volume();
  OpenFile::set_size(size_bytes);
}

void SuperJournalFile::write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) {
  // Each write is the path of one journal.
  require_same_vfs({reinterpret_cast<const char*>(source.data()), source.size()});
  get_contents().write_bytes(offset_bytes, source);
}

}  // namespace pagepool::sqlite
