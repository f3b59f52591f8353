#pragma once

#include <optional>
#include <vector>

#include "sqlite/file_path.h"
#include "sqlite/open_file.h"

// The journals and the super-journal of a transaction over several databases contain each other's
// full paths. The socket in such a stored path is the one that the writer used. After a restore, a
// copy or a move, or in another mount namespace, it leads to another instance or to none. So a
// stored path names a volume of the instance that stores it, unless the writer recorded otherwise.
//
// SQLite passes stored paths to xAccess, xOpen and xDelete, which name no connection. But it does
// so on the thread that has just read them: the super-journal's after reading it from a journal,
// and the journals' while the super-journal is open.

namespace pagepool::sqlite {

class DatabaseFile;
class SuperJournalFile;

// Throws unless `stored_path` belongs to this VFS, and records in `contents`, a file of the server
// of `handle`, whether that path is in another instance.
void prepare_stored_path(ThreadHandle& handle, VolumeFile& contents,
                         const std::string& stored_path);

// Declares that this thread has read `super_journal_path` from `journal`, which its connection
// calls `journal_path`.
void begin_recovery(ThreadHandle& handle, VolumeFile& journal, std::string_view journal_path,
                    const std::string& super_journal_path);

// Returns that of the commit whose phase one this thread runs, or null.
[[nodiscard]] SuperJournalFile* find_written_super_journal();

// Whether `full_path` is a stored path of this thread's recovery.
[[nodiscard]] bool is_stored_path(std::string_view full_path);

// Returns the server and the volume that `full_path` names on this thread.
[[nodiscard]] FilePath locate_file(const std::string& full_path);

// Deletes it in the lock epoch in which this thread has used it. A recovery keeps it if one of its
// databases was renamed or deleted, because SQLite cannot find the journal that may still need it.
void delete_super_journal(const FilePath& location, std::string_view full_path);

// The list of the journals of a transaction that changes several databases. While SQLite reads the
// list, it opens each journal as such a file too.
class SuperJournalFile final : public OpenFile {
 public:
  SuperJournalFile(const FilePath& location, std::string_view full_path);
  ~SuperJournalFile() override;

  std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) override;
  std::uint64_t get_size() override;
  void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) override;
  void sync_file() override { get_contents().flush_changes(); }

  [[nodiscard]] FilePath locate_journal(const std::string& stored_path);
  [[nodiscard]] bool has_original_databases();
  // Makes the deletion of this file store the JointCommit of `database`.
  void set_prepared_database(DatabaseFile& database) { prepared_database_ = &database; }

 private:
  // Continues `hash` with the volume id of the database of `journal`.
  [[nodiscard]] static std::uint64_t hash_database_id(std::uint64_t hash, const FilePath& journal);
  [[nodiscard]] std::vector<std::string> read_stored_paths();
  [[nodiscard]] std::string read_journal_list();

  std::string volume_name_;
  sqlite3* connection_ = nullptr;  // Known once it has listed a journal of this VFS.
  DatabaseFile* prepared_database_ = nullptr;
  std::optional<std::string> journal_list_;  // What SQLite reads during a recovery.
};

}  // namespace pagepool::sqlite
