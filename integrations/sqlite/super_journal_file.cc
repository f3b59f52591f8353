#include "sqlite/super_journal_file.h"

#include <algorithm>
#include <climits>
#include <pagepool/sqlite_format.hpp>
#include <sstream>
#include <utility>

#include "sqlite/bounded_text.h"
#include "sqlite/database_file.h"
#include "sqlite/written_databases.h"

namespace pagepool::sqlite {
namespace {

// It has no destructor, because atexit handlers may use SQLite.
struct Recovery {
  BoundedText<PATH_MAX> journal_path;        // As the recovering connection names it.
  BoundedText<PATH_MAX> super_journal_path;  // As it is stored.
  BoundedText<PATH_MAX> socket_path;         // Of the instance that is asked for that file.
  SuperJournalFile* open_super_journal = nullptr;
};

constinit thread_local Recovery last_recovery;

// SQLite closes a super-journal directly before it deletes it.
struct ClosedFile {
  BoundedText<PAGEPOOL_MAX_VOLUME_NAME_LENGTH> volume_name;
  std::uint64_t lock_epoch = PAGEPOOL_ANY_LOCK_EPOCH;
  DatabaseFile* prepared_database = nullptr;
};

constinit thread_local ClosedFile last_closed_file;
constinit thread_local SuperJournalFile* written_file = nullptr;

FilePath locate_stored_path(ThreadHandle& handle, VolumeFile& contents,
                            const std::string& stored_path) {
  FilePath path = parse_full_path(stored_path);
  // Version 0.1.0 did not set names_other_instance, so a missing database has the same meaning.
  const std::string database_volume_name = path.volume_name.substr(0, path.volume_name.rfind('-'));
  if (!contents.names_other_instance() &&
      (handle->find_volume(database_volume_name) || handle->find_volume(path.volume_name))) {
    path.socket_path = handle.get_socket_path();
  }
  return path;
}

}  // namespace

void prepare_stored_path(ThreadHandle& handle, VolumeFile& contents,
                         const std::string& stored_path) {
  // After a crash each VFS looks for the other's journals in its own namespace, finds none, and
  // takes a partial transaction for a committed one.
  if (!is_full_path(stored_path)) {
    throw SqliteError(SQLITE_IOERR_WRITE,
                      "one transaction cannot write to both a pagepool database and a database of "
                      "another VFS; use separate transactions");
  }
  if (!handle.is_same_instance(parse_full_path(stored_path).socket_path)) {
    contents.set_names_other_instance();
  }
}

void begin_recovery(ThreadHandle& handle, VolumeFile& journal, std::string_view journal_path,
                    const std::string& super_journal_path) {
  last_recovery.journal_path = BoundedText<PATH_MAX>(journal_path);
  last_recovery.socket_path =
      BoundedText<PATH_MAX>(locate_stored_path(handle, journal, super_journal_path).socket_path);
  last_recovery.super_journal_path = BoundedText<PATH_MAX>(super_journal_path);
}

SuperJournalFile* find_written_super_journal() { return written_file; }

bool is_stored_path(std::string_view full_path) {
  return full_path == last_recovery.super_journal_path.get_text() ||
         last_recovery.open_super_journal != nullptr;
}

FilePath locate_file(const std::string& full_path) {
  FilePath path = parse_full_path(full_path);
  if (full_path == last_recovery.super_journal_path.get_text()) {
    path.socket_path = last_recovery.socket_path.get_text();
  } else if (last_recovery.open_super_journal != nullptr) {
    path = last_recovery.open_super_journal->locate_journal(full_path);
  }
  return path;
}

void delete_super_journal(const FilePath& location, std::string_view full_path) {
  ThreadHandle handle(location.socket_path);
  if (location.volume_name == last_closed_file.volume_name.get_text()) {
    handle.set_lock_epoch(last_closed_file.lock_epoch);
    if (DatabaseFile* const database = std::exchange(last_closed_file.prepared_database, nullptr)) {
      database->commit_with_super_journal(handle, location.volume_name);
      return log_exceptions([&] { VolumeFile(handle, location.volume_name).delete_volume(); });
    }
  }
  if (full_path == last_recovery.super_journal_path.get_text() &&
      !SuperJournalFile(location, full_path).has_original_databases()) {
    return;
  }
  VolumeFile(handle, location.volume_name).delete_volume();
}

SuperJournalFile::SuperJournalFile(const FilePath& location, std::string_view full_path)
    : OpenFile(ThreadHandle::bind_lock_epoch(location.socket_path), location.volume_name),
      volume_name_(location.volume_name) {
  if (full_path == last_recovery.super_journal_path.get_text()) {
    journal_list_ = read_journal_list();
    last_recovery.open_super_journal = this;
  }
}

SuperJournalFile::~SuperJournalFile() {
  if (written_file == this) written_file = nullptr;
  last_closed_file = {BoundedText<PAGEPOOL_MAX_VOLUME_NAME_LENGTH>(volume_name_),
                      get_handle().get_lock_epoch(), prepared_database_};
  if (last_recovery.open_super_journal == this) last_recovery.open_super_journal = nullptr;
}

std::vector<std::string> SuperJournalFile::read_stored_paths() {
  std::string stored_list(get_contents().get_size(), '\0');
  get_contents().read_bytes(0, std::as_writable_bytes(std::span(stored_list)));
  std::istringstream entries(stored_list);
  std::vector<std::string> paths;
  for (std::string path; std::getline(entries, path, '\0');) paths.push_back(path);
  return paths;
}

// Recent versions of SQLite, such as 3.53, delete a super-journal only if it lists the recovered
// journal under the path that the recovering connection uses, so that entry is replaced.
std::string SuperJournalFile::read_journal_list() {
  const std::string recovered_path(last_recovery.journal_path.get_text());
  const FilePath recovered = parse_full_path(recovered_path);
  std::string list;
  for (const std::string& path : read_stored_paths()) {
    const bool is_recovered =
        get_sqlite_volume_name(path) == recovered.volume_name &&
        ThreadHandle(recovered.socket_path).is_same_instance(locate_journal(path).socket_path);
    list.append(is_recovered ? recovered_path : path).push_back('\0');
  }
  return list;
}

std::size_t SuperJournalFile::read_bytes(std::uint64_t offset_bytes,
                                         std::span<std::byte> destination) {
  if (!journal_list_) return OpenFile::read_bytes(offset_bytes, destination);
  std::ranges::fill(destination, std::byte{0});
  return journal_list_->copy(reinterpret_cast<char*>(destination.data()), destination.size(),
                             std::min(offset_bytes, journal_list_->size()));
}

std::uint64_t SuperJournalFile::get_size() {
  return journal_list_ ? journal_list_->size() : OpenFile::get_size();
}

// Each write appends the path of one journal and a NUL byte, from SQLite's own copy of that path.
void SuperJournalFile::write_bytes(std::uint64_t /*offset_bytes*/,
                                   std::span<const std::byte> source) {
  const std::string path(reinterpret_cast<const char*>(source.data()), source.size());
  if (DatabaseFile* const database =
          OwnedPath::find_database(reinterpret_cast<const char*>(source.data()))) {
    connection_ = database->get_deferred_commits().get_connection();
  }
  // A file that is only write-locked, as by BEGIN IMMEDIATE, needs no entry.
  if (!is_full_path(path) && connection_ != nullptr && !may_change_ordinary_database(connection_))
    return;
  prepare_stored_path(get_handle(), get_contents(), path);
  written_file = this;
  get_contents().set_owner_id(
      hash_database_id(get_contents().get_owner_id(), parse_full_path(path)));
  get_contents().write_bytes(get_contents().get_size(), source);
}

std::uint64_t SuperJournalFile::hash_database_id(std::uint64_t hash, const FilePath& journal) {
  constexpr std::uint64_t kMultiplier = 0x100000001b3;
  const std::string name = journal.volume_name.substr(0, journal.volume_name.rfind('-'));
  return hash * kMultiplier + ThreadHandle(journal.socket_path)->find_volume(name).value_or(0);
}

bool SuperJournalFile::has_original_databases() {
  if (get_contents().get_owner_id() == 0) return true;
  std::uint64_t hash = 0;
  for (const std::string& path : read_stored_paths())
    hash = hash_database_id(hash, locate_journal(path));
  return hash == get_contents().get_owner_id();
}

FilePath SuperJournalFile::locate_journal(const std::string& stored_path) {
  FilePath path = locate_stored_path(get_handle(), get_contents(), stored_path);
  const std::string own_stored_path(last_recovery.super_journal_path.get_text());
  if (path.socket_path == parse_full_path(own_stored_path).socket_path) {
    path.socket_path = get_handle().get_socket_path();
  }
  return path;
}

}  // namespace pagepool::sqlite
