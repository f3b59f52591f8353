#include "sqlite/journal_file.h"

#include <endian.h>

#include <algorithm>
#include <cstddef>
#include <pagepool/sqlite_format.hpp>

#include "sqlite/super_journal_file.h"

namespace pagepool::sqlite {

JournalFile::JournalFile(DatabaseFile& database, const char* full_path, int open_flags)
    : OpenFile(database.get_handle(), get_sqlite_volume_name(full_path)),
      database_(database),
      full_path_(full_path),
      is_read_only_((open_flags & SQLITE_OPEN_READONLY) != 0) {
  database_.require_usable_connection();
  get_contents().set_database(database_.get_contents());
  database_.set_journal(&get_contents());
}

std::size_t JournalFile::read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) {
  try {
    const std::size_t stored_bytes = OpenFile::read_bytes(offset_bytes, destination);
    const std::string_view text(reinterpret_cast<const char*>(destination.data()), stored_bytes);
    if (offset_bytes + stored_bytes + sizeof(SqliteJournalTrailer) == get_size() &&
        is_full_path(text)) {
      begin_recovery(get_handle(), get_contents(), full_path_, std::string(text));
    }
    return stored_bytes;
  } catch (const Exception& error) {
    // A reader that tests whether the journal is hot does not exclude its deletion.
    if (!is_read_only_ || error.get_error_code() != PAGEPOOL_NOT_FOUND) throw;
    std::ranges::fill(destination, std::byte{0});
    return 0;
  }
}

void JournalFile::write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) {
  if (offset_bytes == 0) {
    // With SQLITE_IOCAP_SAFE_APPEND a header is written once, so this write begins a transaction
    // or, if it is zeroed, ends one in journal_mode=PERSIST. SQLite reuses the open journal of a
    // killed writer whose transaction had committed, with or without its volume.
    set_size(0);
    if (!source.empty() && source[0] == std::byte{0}) return;
  } else if (std::ranges::equal(source, std::as_bytes(std::span(kSqliteJournalMagic)))) {
    return finish_super_journal_record(offset_bytes);
  }
  get_contents().write_bytes(offset_bytes, source);
}

// The record ends with the super-journal's path, its length, its checksum and the magic. Once it is
// complete, SQLite skips the rollback if that file is missing, and the rollback of another database
// deletes that file unless this journal is stored. So the record is either stored or incomplete.
void JournalFile::finish_super_journal_record(std::uint64_t magic_offset) {
  SqliteJournalTrailer trailer{};
  const std::uint64_t trailer_offset = magic_offset - offsetof(SqliteJournalTrailer, magic);
  get_contents().read_bytes(trailer_offset, std::as_writable_bytes(std::span(&trailer, 1)));
  std::string path(be32toh(trailer.path_length), '\0');
  get_contents().read_bytes(trailer_offset - path.size(), std::as_writable_bytes(std::span(path)));
  if (!is_full_path(path)) return database_.omit_super_journal_record();
  prepare_stored_path(get_handle(), get_contents(), path);
  database_.set_has_super_journal_record();
  if (!get_contents().names_other_instance()) return store_journal_magic(magic_offset);
  // A backup of this instance lacks the super-journal, so there a complete record means a commit.
  database_.run_after_commit_sync([this, magic_offset] { store_journal_magic(magic_offset); });
}

void JournalFile::store_journal_magic(std::uint64_t magic_offset) {
  try {
    get_contents().write_bytes(magic_offset, std::as_bytes(std::span(kSqliteJournalMagic)));
    get_contents().flush_changes();
  } catch (const std::exception&) {
    get_contents().set_size(magic_offset);
    throw;
  }
}

void JournalFile::set_size(std::uint64_t size_bytes) {
  if (size_bytes != 0) return OpenFile::set_size(size_bytes);
  database_.run_after_commit_sync({});
  database_.complete_joint_commit();
  get_contents().delete_volume();
}

}  // namespace pagepool::sqlite
